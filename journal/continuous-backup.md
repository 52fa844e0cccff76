# Back up the own chain continuously, and let erasures reach the backup

The loss of all three disks took every record since the last `lace backup`, and that file was plaintext that no erasure reached. The leader now copies its log
to the archive every 2 s (`own/logbackup`). It copies the log itself, so a restore is that of a file, and idempotency keys and erasures need no second format.

## Erasure

| Option | Verdict |
|---|---|
| Rewrite the chunk | Megabytes per erasure, and useless in a bucket with versions or locks |
| A key per record, kept on the nodes | The keys are lost with the disks |
| A key per record in a tree, whose root only one replaced object holds | **Chosen.** An erasure rewrites three pages of 17 kB among 68 billion records. Only that object, the head, needs a store that forgets |

The head holds the right edge of the tree, so an append writes two objects, a chunk and the head, and leaves no page behind. Small chunks are merged once, at 128 or 4 MiB,
so a restore of a slow chain needs few requests. The key is a file, since an archive's credentials must not open the records. A module or a KMS could wrap the head's key later.

## One writer

Checkpoints in the Raft log, as the graph's archive has, would be lost with the disks, and each would itself need a backup. Conditional writes are not on every store.
So a head's name holds its cluster ID and term, and the highest name counts. A writer deletes an object only after a barrier that follows its replacement, when no other leader
can have read an earlier head. A deposed leader's late head is deleted within 20 s. Objects of a failed round or a deposed leader can stay, unreadable.

A leader never replaces a backup with entries that its log lacks, since that may be the only copy of them. The price is that erasures wait for the operator.

One damaged object fails the whole restore. A random sample every 10 minutes would have found it among 10,000 after 70 days, so the leader reads the objects in order, and
`lace check` reads all. The repair uploads everything again, at 16 MiB/s; until it ends, the backup has only the start of the log.

## Measured

Two organizations on four cores, the archive in a local directory:

| | Result |
|---|---|
| Acknowledged records lost with all disks, at 150 appends/s, five runs | Those of the last 0.7 to 2.0 s |
| The leader's core at that rate, three runs of 12 s each | 0.27 to 0.29 with the backup, 0.27 to 0.30 without |
| Two million records of 100 bytes at 38,000/s | The backup keeps up, and takes 760 MiB for a directory of 756 |
| Their restore on all three nodes, two runs | 5 s, and ready after 16 s |
| An erasure among them reaches the backup | Within 2 s, three times |

[performance.md](../docs/performance.md#disasters) has the figures with a remote store. The first seven such runs found [bug 990](bugs/990-restore-undoes-the-last-erasure.md).
The store has no TLS. [restore-time](restore-time.md) has the restores beside a large graph.

## In the simulator

A round makes concurrent requests and draws random keys, so it cannot be a job of an event loop, and as one atomic step it would hide every race between leaders. It runs as a
coroutine instead. Requests for heads, which are sequential, take simulated time and can land after their process has died. All other requests between two of those share one
fault, so their order does not matter. The scrub's random start became a function of the time.

The first 60 seeds found one defect. A restore that does not know the backup's cluster ID can draw an earlier one under a wrong clock. The leader then rightly left the backup
alone, but named no remedy. The next 1,400 passed, 807 with a restore from the backup. Two planted bugs, an erasure that keeps a key and a head that is never deleted, fail the
first and the second seed.

The simulator's store is strongly consistent, and its logs are too short for a round to end before the log does, or for chunks to be merged by count.
