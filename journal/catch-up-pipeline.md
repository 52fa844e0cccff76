# Build packs concurrently, and relay them as received

## Problem

`catch-up-sparse.json` took 10.4 s against a limit of 10 s. Unless stated otherwise, figures are for that workload on a 32-core AMD EPYC VM, with
four cores per node. "Shared" means that other jobs ran on it, and "idle" a fresh VM of the same kind.

The suspects were routing's repair and stall delays. They were the wrong guess: the logs showed each node's first fetch within 0.7 s of the link's opening. The
same commit took 10.7, 7.5 and 7.3 s in three consecutive runs on an idle VM, so the step from 7.9 s to 10.4 s was probably no regression.
The first run on a fresh VM was the slow one; [the page cache](#the-page-cache) explains that.

## Roofline

Each receiver hashes 39 million SHA-256 blocks (2.0 s), checks 121,000 signatures (1.9 s) and writes 1.6 GB (about 1 s, or 3 s on the shared VM). That
is 5 to 7 s of CPU, or 1.2 to 1.7 s on four cores. The link proxy needs 2.1 s for the 617 MB. The profiles showed:

| Stage | CPU before | CPU after |
|---|---|---|
| The source's builder | 6.2 s on one thread | The same work on up to three |
| The node that fetches from outside | 24.6 s, of which 4.4 s to build and send 1.6 GB of literal pointers to a sibling | 18.4 s |
| A sibling | 22.2 s, of which 4.1 s to resolve those pointers | 16.5 to 17.6 s |

What remains above the floor is mostly parsing 13 million extensions and 26 million pointers (5 s), spread thinly. The receiver's CPU is the bottleneck.

## Changes

One run each, on the shared VM.

| Change | Slowest node | Memory |
|---|---|---|
| Start | 8.6 s | 459 MiB |
| The server cuts its scan by index and builds the parts concurrently; a node relays the packs that it received; each pointer target is looked up once per pack (measured together) | 6.1 s | 407 MiB |
| Verifiers take their next pack without the loop | **9.2 s** | 587 MiB |
| One commit per turn of the loop, at most two decoded packs per verifier, and a window of 40 MiB | 5.9 s | 462 MiB |

The third row failed because the loop then committed many packs in one turn, and served its siblings only between turns. They fell out of the 32 MiB relay
cache and never returned to it, since packs built from the log are 2.5 times as large. That cliff remains: a sibling that is slower than the fetching node
gets the old speed. Making the fetching node wait for it was rejected, because a slow sibling would then delay the whole organization.

The larger window took the dense workload to 549 MiB. A third of the live heap was the hash ring, which keeps 6 s of blocks, a span that means
nothing for a backlog. It was then bounded to 24 MiB while packs arrive; [that cap is gone again](catch-up-modes.md).

A response at the end of its log waits for the next pack of a backlog. With 250 ms, a one-core sibling restarted its fetch up to six times; with 600 ms it
needed one, at about the same total time. A fast path for one-byte varints was kept, but its gain is within the noise.

## Results

Idle VM, alternating runs, before (`edeb794`) and after.

| Backlog of 13 million | Before | After | At `0722ad2`, with other changes to the replica |
|---|---|---|---|
| Sparse | 10.7, 7.5, 7.3 s | 4.4, 4.5, 4.8 s | 8.6 (first run on its VM), 5.6, 4.6 s |
| Dense | 3.0, 3.1, 3.2 s | 2.7, 2.8, 2.7 s | 2.9 s |
| Deep | 3.3, 3.2, 3.2 s | 2.7, 2.7, 2.6 s | 2.9 s |

The price is the p99 of acknowledgements during the sparse catch-up: 25 to 38 ms instead of 16 to 39 ms, against a limit of 50.

The largest backlog within 10 s came from the same workloads with `block_count`, `span_s` and `cores` changed. Each entry is one run; those
in bold are at `0722ad2`, and the others are at `881e1a3` or `484b3ef`. "Under load" is `catch-up-under-load.json` shortened to 20 s.

| Shape | Four cores: millions of blocks, and seconds | One core |
|---|---|---|
| Dense | **55: 9.8**; 55: 9.3; 62: 14.8 | **16: 9.3**; 17: 9.5; 19: 10.1 |
| Deep | **60: 9.6**; 68: 10.0 | **18: 9.6**; 19: 9.0 |
| Sparse | **25: 9.8**; 28: 9.5; 31: 15.3 | **8: 9.6**; 9: 10.0 |
| Dense, under 45,000 live blocks/s | | **13: 8.2**; 13: 7.7; **16: 10.4** |

On the shared VM one core took 8.9 to 11.8 s for the dense 13 million, so these limits need a core of one's own.

Hypercore 11 ran directly before lace's dense workload, three times on the shared VM. It replicated 7,507, 8,428 and 9,590 entries/s to one receiver, which used 1.6 cores,
without a delay. Lace took 3.5, 3.4 and 2.9 s on four cores, which is 495, 449 and 470 times that rate, and 11.2, 11.5 and 8.9 s on one, which is 154, 134 and 152 times.
Hypercore's backlog was 300,000 entries.

## The page cache

The sparse workload later failed five times on the shared VM, with 10.1 to 17.0 s, where it had taken 5.9 s. The replica's recent changes were the wrong guess: a commit
from before them took 15.6 s. Go's profiler had shown only a slow `pwrite`. `perf` showed 31% of a receiver's CPU time, all on its event loop, in the kernel's
zeroing of new pages for the page cache: 19 µs per 4 KiB. The VM returns free memory to its host, so the first touch of a page faults there. A run was fast only when
it happened to reuse pages that the host still backed. `dd` did not reproduce it just after a run, for that reason.

The store now drops each sealed segment of a backlog from the cache, three segments later, and the next writes reuse its pages. Each row adds one change; the
runs of two adjacent rows alternated, on the shared VM beside other work.

| Change | Slowest node, s | Acknowledgement p99, ms (limit 50) |
|---|---|---|
| Start | 11.5, 12.0, 11.3 | 18, 17, 19 |
| Evict the backlog's older segments | 6.3, 6.4, 5.5 | 44, 40, 46 |
| Up to three more Ps than cores | 6.4, 6.8, 5.9 | 19, 27, 27 |
| The reference index takes one step per second meanwhile | 6.9, 6.9, 6.7 (6.3, 6.7, 7.0 without) | 26, 23, 24 |
| Rejected: four verifiers instead of three | 6.7, 6.6, 6.4 (6.7, 6.6, 7.0 without) | 36, 35, 34 |

- The eviction made acknowledgements slower, since the verifiers no longer idled. Fsyncs took at most 12 ms, so the disk was not the cause. With every P busy, each of an append's
  goroutine switches waited for Go's 10 ms time slice.
- Spare Ps for nodes whose `GOMAXPROCS` is set seemed to slow `peak-30`, whose 90 nodes share 32 cores, and operators expect their setting to hold. So they apply only by default.
- On a VM of its own, whose memory stays backed, the time did not change: 4.5, 5.3 and 4.7 s before all of these, and 5.1, 5.4 and 4.1 s after. The acknowledgement p99 fell from 27 to 39 ms to 11 to 13.
- Pausing the index gained no time on four cores. On one core, with 8 million blocks, the times were 11.4, 16.2 and 15.6 s against 15.4, 15.7 and 14.7, and the acknowledgement p99 was
  29, 47 and 49 ms against 58, 57 and 53. It stays for that, and because the index would otherwise read the evicted segments back from the disk at once.
- The slowest run after the eviction took 8.5 s, while the host withheld 14% of all CPU time.
- Evicting live traffic too was rejected on paper: a reference to a block older than a minute would then cost a disk read on the event loop.
- `O_DIRECT` was rejected on paper: it would block the loop on the disk, and siblings would read the backlog from the disk.

## What to try next

- A node could derive pointers when it builds packs from merged groups, which would remove the cliff.
- In `returning-creator.json` one organization receives 66 to 70 bytes per block, where one copy has 34. The logs of a member behind 50 Mbit/s show further fetches from outside 3 and 4 s after
  the first: its lead grows while its neighbors are themselves catching up, which probably passes for a source that trickles. That member took 35, 55, 37 and 34 s; the slow run had no logs.
- Parsing extensions and pointers takes about a quarter of a receiver's CPU time, spread over cache misses and varints.
