# 504: two full nodes erased an answered record beside a sibling with space

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 167.
- **How it showed.** Two nodes were full when a party approved a record with terms. `Erase` succeeded at both, while the third
  node refused it.
- **Cause.** A full node searched for answers after either sibling's frontier, and the other full node lacked the approval too.
- **Fix.** A node that is low on space answers `unavailable` to such an erasure whenever a linked sibling has space.
- **Test.** apiserver `TestFullNodeSkipsTheSearchForAnswersOnlyWithoutASiblingWithSpace`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** It does so also before it has fallen behind.
