# 402: a change of leader reordered one stream's batches

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** At a planned restart of the leader, a later batch of one `StreamAppend` got earlier sequences, without any
  refusal.
- **Cause.** A node forwarded new proposals as soon as it knew the new leader, but repeated the lost ones only once it had applied
  an entry of the new term.
- **Fix.** New proposals wait while one of an earlier term has no outcome.
- **Test.** sequencer `TestAppendsOfOneNodeKeepTheirOrderAcrossAChangeOfLeader`; the tester's script.
- **Failed attempts.** None.
- **Cost.** After a change of leader, they can wait for one more commit.
