# 163: an earlier release opened an upgraded data directory

**Found by** a model acting as tester.

**How it showed.** The second release started on upgraded directories, against the changelog. It did not know the salted idempotency
keys, so after the next upgrade a watch reported one commit twice.

**Cause.** No file that it checks had a new version.

**Fix.** `own/log.state` has version 3, which every earlier release refuses. A node writes it at its first start, and into backups.

**Test.** raftlog `TestVoteSurvivesAndForeignStateIsRefused`.

**Cost.** No earlier release opens a directory or a backup of this one.
