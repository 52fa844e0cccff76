# 351: an honest relay's count of forked ends never fell

- **Found by** the models that develop the project, by reading the fix of bug 23.
- **How it showed.** On the resolver with a real store and ledger, a node that had taken 800 forked ends from an honest relay refused that relay's next block with such ends, also days
  later. After 8, each such block waited for the relay's next own block. Only a restart ended either.
- **Cause.** The count only rose, although an honest relay passes on whatever accomplices have sent to it or to its neighbors.
- **Fix.** The count falls by 200 a day, except while the frontier is full.
- **Test.** ancestry `TestRelayRecoversFromTheForkedEndsThatItHasDelivered`.
- **Failed attempts.** On paper: a refund when another block points to the end. A relay points to at most 175.
- **Cost.** An accomplice can add 200 branches a day at each node that it is linked to.
