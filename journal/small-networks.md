# A small network needs no shorter tick

## Problem

A mesh of up to 150 active members ticked every 10 ms, and one of 75 published every 20 ms. `peak-30.json` then took 40% more CPU
time than in the first release, and missed its acknowledgement p99 of 20 ms.

## Options

Three alternating runs of 16 s on an idle 32-core VM, where all 90 nodes share one disk.

| Tick / publication, ms | Cores, median node | Visibility p99, ms | Acknowledgement p99, ms |
|---|---|---|---|
| First release | 0.147-0.157 | 281-292 | 12-28 |
| 10 / 20 | 0.208-0.211 | 205-272 | 39-41 |
| 15 / 30 | 0.179-0.189 | 211-246 | 28-35 |
| 20 / 40 | 0.151-0.160 | 204-221 | 19-30 |
| **20 / 60** | 0.137-0.147 | 221-226 | 20-22 |

On a second VM, where the first release had 0.144-0.166 core and 15-29 ms:

| Variant of 20 / 60 | Cores | Visibility p99 | Acknowledgement p99 |
|---|---|---|---|
| None | 0.145-0.151 | 219-232 | 12-25 |
| Publication every 80 ms | 0.139-0.149 | 240-256 | 15-30 |
| 25 / 75 | 0.128-0.140 | 249-255 | 13-19 |
| Both followers get each entry at once | 0.178-0.189 | 221-256 | 17-32 |
| No spacing of the leader's rounds | 0.141-0.154 | 224-230 | 22-25 |
| The client does not batch by rate | 0.151-0.160 | 221-227 | 17-28 |

## Decision

One tick interval for every size, and a publication every three ticks at least. That deletes a mode. The guess that batching causes the
remaining acknowledgement tail was wrong; it varies as much in the first release. 25 / 75 would add 5 ms per hop to the full network too.

The price is paid by a network of a few members on idle machines: the visibility p99 of `old-history.json` rose from 87 to 142 ms,
and a decision's median time from proposal to commit is 109 ms, against 78 in the second release.
`mesh.flush_interval = "10ms"` halves both intervals.
