# 911: a member on `e5fe6420` missed a revocation after regions were assigned, and stayed ready

- **Found by** a model acting as reviewer, on real processes: three upgraded organizations and one on `e5fe6420`, all linked.
- **Symptom.** A node accepted `activate-format 2` although it had links of protocol version 4. After an assignment of regions, the governors revoked one of their members. The old organization
  lacked the revocation 20 s later, and passed `/readyz` with no problem in its status. Without the assignment it had the revocation at once. After its upgrade it had both.
- **Cause.** The manual promised that a node which cannot read a format is not ready, but only this release has that check. `e5fe6420` drops the assignment silently. A governor's revocation is also a change
  of governors, which ratifies the assignment and so depends on it.
- **Fix.** A node refuses the activation while one of its links has version 4. `TestUpgradeIsShownAndBackupsFollowItsFinalization` fails without that.
- **What remains.** A node knows only the versions of its own links, so an old member elsewhere in the mesh, or one that is down, goes unnoticed. That is a known issue, without an expected-failure test, since the
  released binary cannot change. Closing the links of version 4 once format 2 is in effect would make it visible, but would cut that member off and so break P3 for it.
