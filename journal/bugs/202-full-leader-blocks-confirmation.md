# After a joint restart, a leader with a full disk never confirmed the chain

- **Found by** a model that acted as a tester, on real processes. It was a regression of the fix of 122.
- **How it showed.** No node was ready, and appends, content reads and erasures were `unavailable` at all three, also where two
  had space.
- **Cause.** Only the leader confirms, and it needed its whole graph recovered, which a full node no longer reaches. It yielded
  only to a follower that is ready, and none is before the confirmation.
- **Fix.** A node that is low on space needs only its siblings' documents and own blocks for the confirmation. If it cannot store
  the past of those, or of later ones that peers report, it yields after 2 s to the siblings in turn, first to one with space.
- **Test.** `TestOrganizationErasesAfterAJointRestartWhicheverFullNodeIsElected`.
- **Failed attempts.** None.
- **Cost.** Up to two more elections after such a restart.
