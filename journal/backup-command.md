# Keep `lace backup` from depending on one node, and from starving it

The command always used node 0, so it failed while that node was down. It now tries the nodes in turn until one begins the stream. It does not prefer a follower:
the access log returns only to the node that wrote the backup, so a predictable default is worth more.

A backup reads, verifies, hashes and encrypts on one goroutine, which took all of a one-core node. The writer now pauses in proportion to its work, for a quarter of the
node's cores. A fixed rate in bytes would fit one machine only. Time that the client takes to read does not count, or a slow line would be four times as slow.

Three nodes on one core each, 647 MiB, one client that appends at the same node about 140 times a second, three runs each:

| | No backup | Before | After |
|---|---|---|---|
| Duration | | 2.8 to 3.1 s | 9.4 to 9.6 s |
| The node's core, with the appends | | 0.98 | 0.40 |
| Acknowledgement, median | 1.3 to 1.5 ms | 2.4 to 3.1 ms | 1.4 ms |
| Acknowledgement, slowest 1% | 9.5 to 12.8 ms | 11 to 34 ms | 12 to 13 ms |
