# How lacebench measures

All figures are single runs on one 32-vCPU virtual machine with one virtual disk, which other jobs were using too.

## Problem

Visibility is a maximum over 900 nodes for each of 8 million blocks. Recording every pair takes 7 billion entries, the observer
shares one core with its node, and all result files together have to stay near 50 MB. The same tool has to be exact on one machine.

## Decisions

**One code path.** Every machine writes a mergeable record, and a run on one machine is a merge of one record with a sample
interval of 1. So each local run exercises the merge that large runs depend on. A separate exact path was not built.

**Samples by position.** A seeded hash picks one sequence in each run of N. An observer then needs one comparison per head, and
its record needs no block IDs. Hashing every block ID would have required listing every block.

**The maximum as a bound.** The gap between samples is no use as a bound: at N = 1,000 and 90 blocks/s it is 11 s, more than the
promise. Observers snapshot all heads instead, and clients record their highest sequence every 0.5 s. In a rehearsal with 12 shares
and snapshots every 250 ms, the bound was 1,482 ms and the slowest sample 961 ms. At 900 machines snapshots are 5 s apart,
so a true maximum above 4.5 s can fail the 10 s limit without having broken it. The error is never in the product's favor.

**Power loss inside the process.** SIGKILL keeps the page cache, so it tests no fsync. A wrapped file system keeps an undo log
in memory; on a signal it blocks all I/O, reverts, and stops the process, whose sockets stay open and silent. An undo log on disk
would have had to survive a kill at any instruction. Under load a power loss reverted 211 to 855 changes per node. It reverts
everything unsynced and never a random part; the simulator covers torn writes.

**One proxy socket.** A listener per link would take 9,000 more descriptors at 300 organizations. Each link gets a loopback address
instead, on one socket bound to the loopback device. One connection carried 329 MB/s with 20 ms of delay.

**Decrypting in the proxy.** A TLS key log in the node would have put a way to leak session keys into the product. The proxy has the
generated keys and terminates TLS instead.

## What the tool costs

| Run | CPU of lacebench |
|---|---|
| One of 12 one-core shares, 150 appends/s per organization | 0.04-0.06 core |
| `peak-30.json`, all 90 nodes on one machine | 2.5 cores |
| The same without inspection and with frontier updates every 20 ms | 2.0 cores |

## Wrong guesses and failures

- `peak-30.json` missed its limits, and the first suspects were the proxy and the observers. Half-length runs pointed to the disk,
  which all 90 nodes share:

  | Variant | Visibility p99 | Acknowledgement p99 |
  |---|---|---|
  | Default | 336 ms | 59 ms |
  | No inspection, frontier updates every 20 ms | 318 ms | 45 ms |
  | Data on tmpfs, where fsync costs nothing | 257 ms | 8.7 ms |

- `syncfs` after the set-up was meant to keep write-back out of the measurement. It also flushes other jobs' files, and a test on a
  busy machine missed its start time. The history generator syncs its own files, so the call was removed.
- SIGPIPE was at first treated like SIGINT, so that a closed output would still clean up. A write to a killed node's socket raises it
  too, which ended a run at its first kill. It is now ignored.
- 900 nodes on one machine all became ready within 50 s, but 60 appends/s then saturated it at 0.035 core per node. That run tested
  only the merge (2.5 s). Its 60 messages about timeouts would have hidden any other violation, so messages are now bounded by kind.

## What the workloads found

- With the disk's fsync at up to 470 ms, `erasure.json` and `power-faults.json` fell to about one log entry per second, and acknowledgements
  took 40-50 s. Leaders kept handing over to equally slow followers, and erasure overwrites shared the appends' fsync. Both were changed and
  the workloads pass, but the later runs saw no fsync above 140 ms.
- In `link-faults.json`, a node cut off from its siblings held its clients' appends for 3.0 s. It now takes 1.2 s.
