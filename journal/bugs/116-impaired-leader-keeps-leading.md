# 116: a leader with a full or hanging disk kept leading

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member without appends of its own stopped witnessing while its leader's disk was full or hung, although
  both followers were ready. Its counterparties could not book.
- **Cause.** Only the leader witnesses, from its own store. It yielded only when its own blocks stalled or the own log's fsync
  hung.
- **Fix.** One test says whether a node can lead: it is ready, its graph is current, it has space, and it can sign. A follower
  offers itself only then, and a leader that fails the test for 1.5 s yields to one that does.
- **Test.** sequencer `TestLeadershipMovesToTheOnlyNodeThatCanPublishAndWitness`.
- **Failed attempts.** None.
- **Cost.** None.
