# 187: one disk from before a restore published the discarded blocks

**Found by** a model acting as tester.

**How it showed.** A member that was cut off appended, lost its machines and was restored. When one old machine started again, its
graph spread the lost blocks, and the member was convicted.

**Cause.** The fix of [54](54-rollback-across-restore.md) separated only the logs. The graph used its links from the start.

**Fix.** A starting node holds its mesh links unread until a sibling's log is in its history, or a sibling's chain has its last own
block. It does not start Raft before that: the new log would overwrite the only sign of the disk's history. Its siblings recover
their graphs from each other. Exempt are a marked directory, a barred member, a node beside two empty siblings, and an override.
So is a node without data whose siblings are still restoring: the simulator showed that they and it otherwise wait for each other.

**Test.** simulator `TestDiskFromBeforeARestoreShowsNoDiscardedBlock`.

**Cost.** A node that starts while both siblings are down exchanges no blocks until one answers. It answered no client before either.

**What the simulator then found.** [Bug 230](230-old-disk-fences-sibling.md).
