# 175: leadership circled between two nodes that could not sign

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Two nodes lost their shared HSM. They handed the leadership to each other every 4 s, while the third signed
  receipts for blocks that were never published.
- **Cause.** A follower without a usable key still offered itself as a successor, and it was the nearer one.
- **Fix.** That of bug 116.
- **Test.** sequencer `TestLeadershipMovesToTheOnlyNodeThatCanPublishAndWitness`.
- **Failed attempts.** None.
- **Cost.** None.
