# The distance to a bare relay

## Problem

A relay that only verifies, gates and fsyncs took 0.13 core at 45,000 blocks/s on 495 one-core VMs, where the product took 0.24.
Its visibility p99 at the median node was 136 ms against 184.

Kernel and user samples of one organization at `92605c6`, in CPU ms per second, mean of its three nodes: signatures and hashes 97,
block store 44, transport 30, Go runtime 21, replica 13, HTTP/2 11, reference index 10, Raft log 8. Besides signatures, no function
took over 14.

## Latency

`steady-165.json` on 495 VMs at `7109a1f`, one run each. The content audit was cut short, so the runs are formally invalid.

| Variant | p99 at last node / last organization / median node, ms | Acknowledgement p99 | Cores, p50 / p99 |
|---|---|---|---|
| Bare relay | 2,558 / 2,383 / 136 | 7 | 0.13 / 0.21 |
| Product | 1,093 / 275 / 184 | 33 | 0.24 / 0.43 |
| A leader yields from a delay of 5 ms, not 20 | 919 / 276 / 165 | 35 | 0.26 / 0.37 |
| Own ranges go to peers in a tick's first phase | 1,433 / 401 / 205 | 47 | 0.25 / 0.38 |
| The replica's thread at nice 5, with a 20 ms slice | 397 / 311 / 165 | 26 | 0.25 / 0.42 |

The last node follows whichever VM stalls: one had timers 0.7 s late in the second and third rows. Single runs do not establish
these gains. The earlier yield was kept. The lower priority was not, because clients or pack verification could then starve sync,
which was not tested.

## Wrong guesses about CPU time

In those four runs each organization used each of two options twice, so VMs cancel out.

| Option | CPU time, with standard error | Kept |
|---|---|---|
| Profile-guided compilation | -0.3% ± 0.2 | No |
| Transparent huge pages | -2.1% ± 0.4, for 5% more memory | No |

`GOMAXPROCS=1` took 0.249 core on 24 VMs, between the baseline's 0.239 and 0.255.

## Two organizations among simulated members

Six one-core VMs ran two organizations of `steady-165.json`, and a seventh the other members. These VMs were slower than the 495:
a node took 0.34 to 0.36 core. Samples of the whole machine, in CPU ms per second and grouped to about 5:

| Part | Product | Why the relay has less |
|---|---|---|
| Signatures; hashes | 97; 15 | It has the same |
| Own appends: sequencer, Raft log, HTTP/2, receipts | 75 | It has no clients, and one fixed leader |
| Gate, quota and block log | 55 | It has no quota, descriptor journal or fork index |
| Links: system calls, TLS, decoding | 45 | It polls every socket, and sends no advertisements |
| Runtime: scheduler, monitor thread, collector | 35 | It has one goroutine, and allocates nothing per range |
| Reference index | 17 | It has none |
| Outside the node: the VMs' tunnel; kernel workers; load generator | 90; 50; 43 | About 2,200 packets and 170 fsyncs per second |

Sampling one process (`perf record -p`) had shown the runtime at 55, because it reprograms a timer at every context switch.

**Allocations and the index.** Four runs, in which the two organizations swapped the versions each time:

| Change | Measured as | Before | After |
|---|---|---|---|
| `Link.Send` copies into the batch, and the gate allocates half as often | Time in the allocator and collector | 26.2 | 23.6 |
| Lists and advertisements reserve their length | Decoding and advertising | 10.7 | 8.7 |
| The index saves 16,384 entries at once and merges eight files, not 8,192 and four | The index | 17.7 | 15.3 |
| All | The node; kernel workers | 365; 59 | 358; 53 |

That is 2%. No function besides signatures, hashes and socket calls is above 11, and most of each is cache misses.

**Scheduling.** The variants alternated every 5 s within one run of 150 s, so that the VMs cancel out. The first two groups are separate runs.

| Variant | CPU ms/s | Acknowledgement p50, ms | Kept |
|---|---|---|---|
| Two processors, as shipped | 313 | 8.5 | |
| Four; one | 330; 302 | 7.4; 7.9 | No: with one, every fsync blocks both loops |
| Four, and the replica's thread with a 20 ms slice; also at nice 5; in `SCHED_IDLE` | 326; 322; 343 | 6.8; 7.1; 7.6 | No |
| Timer slack of 0.5 ms, as shipped | 338, of which the runtime's monitor thread 20 | 8.5 | |
| 3 ms; 10 ms for the monitor thread alone | 320; 323 | 8.2; 8.1 | No: it needs `CAP_SYS_NICE`, and the threads that the monitor starts inherit it |

A 100 ms slice for the monitor thread, or `SCHED_BATCH`, needs no privilege and saved 4 and 3 of its 22. In every variant the
acknowledgement p99 of a window varied from under 30 to over 35 ms. So the earlier gain from a lower priority was probably noise.

**A slow acknowledgement**, by event traces of the two leaders: a commit takes 2.5 to 3.3 ms at the median, of which the fsync 0.4 to 0.7. The
rest of the server's p99 of 12 to 20 ms is the wait for a paced round (up to 10 ms) and for the core, which a tick holds for 4 to 6 of
every 20 ms. The client adds a round trip and its own batching.

Calculated and not built: batch coefficients with 15 non-zero digits instead of 21 would save 6 of about 84 point operations per
signature, or 1% of a node, for a less common security argument. Sending the nonce's second coordinate would save the decompression, a fifth of a
signature, but the library cannot import a point that way.

## Side by side on 495 VMs

`steady-165.json`, three rounds of relay, second release and `0e522b3`, in that order. The hosts withheld up to 58% of the slowest VMs' time.
Only the last run had time for its content audit.

| | Relay | `92605c6` | `0e522b3` |
|---|---|---|---|
| p99 at the last node, ms | 6,128; 673; 429 | 811; 1,335; 880 | 724; 1,058; 1,372 |
| At the last organization | 5,867; 538; 349 | 330; 318; 323 | 341; 320; 337 |
| At the median node | 147; 171; 168 | 224; 197; 198 | 215; 195; 215 |
| Acknowledgement p99 | 19; 55; 41 | 51; 49; 49 | 56; 47; 64 |
| Cores, median | 0.150; 0.150; 0.151 | 0.282; 0.275; 0.278 | 0.290; 0.285; 0.287 |
| Cores, p99 | 0.205 | 0.426; 0.416; 0.419 | 0.403; 0.401; 0.399 |

**The steady state gained nothing.** The busiest nodes take 5% less, and the median node 3% more.
