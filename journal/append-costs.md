# What an append costs beyond the relay's, and its tail on VMs

## Problem

With 270 appends/s per organization and little else, a node on a one-core VM took 184 CPU ms/s and the bare relay 53. The goal was to halve an append's CPU
time. On the same VMs the acknowledgement p99 was 53 to 113 ms, against 42 for `e5fe6420`.

**The CPU time fell by less than a tenth, so that goal is missed.** The tail had another cause, which is removed.

## Where the time goes

`busy-270.json` with 6 other members at 300 blocks/s, ticks of 20 ms, publications every 80, 2 ms between siblings, and a client at each node, as on VMs. Kernel and user stacks from `perf`,
in µs per append, summed over the three nodes. The machine is itself a VM, where each wake-up runs 5 to 10 times slower than a warm loop. The relay's share of each line is from its code.

| | µs | The relay | Why it stays |
|---|---|---|---|
| HTTP/2, Connect and protobuf, with the client's socket | 310 | Has no client | See the options |
| 3.1 packets between siblings: writes, reads and TLS | 250 | 2 packets | A request at a follower, and its own receipt |
| 1.9 writes of the log, without the kernel's workers (310) | 180 | 2 blocking ones | A hanging disk must not stop the loop |
| The Raft library, with its protobuf | 150 | A counter | It is well kept |
| Checks, deriving and applying the block on three nodes | 150 | One hash | [No node signs alone](applied-state.md), and retries are recognized |
| Salts, hashes and the receipt | 80 | The same | |
| The rest of six steps of the loop | 130 | | Nothing in it exceeds 15 |
| The Go scheduler and its monitor thread | 110 | `epoll` | |

On 21 VMs under the full load, all of this is about 80 of a node's 335 ms/s: a busy core has warmer caches and fewer wake-ups.

## Options

| Option | Own gain, µs per append | Verdict |
|---|---|---|
| **A follower defers the acknowledgement of its own request**, and waiting append messages are merged | About 50; 0.3 of 3.1 packets | Taken |
| **A reference [checks at the follower](tentative-entries.md)** | 2 packets per reference at the leader | Taken, for its latency |
| **The write checks the log's link count**, not its path | 47 → 9 | Taken. A rename is noticed within a second |
| **A stack ballast**: new goroutines start with the mean stack size, and net/http starts one per flush | 48 → 14 | Taken |
| **A link's certificate is parsed once** | 15 → 6 | Taken |
| The API's sockets use raw system calls | Within the noise | Taken, since the links' code is reused |
| [An own Raft core](experiments/append-costs/own-raft.patch) of 600 lines, which creates a message when its packet leaves | 110 | **Rejected.** It passed the simulator, and random faults beside the library. But 2% of a node does not pay for consensus code that a bank must trust for years. The patch applies to `81b64751` |
| A connection of its own for appends, with Connect's framing directly on TLS | 165, and 70 at the client; estimated from the profile | Not built: about 8 ms/s on VMs, for a second protocol with its own keepalives |
| `O_DIRECT` with AIO, or io_uring, for the log ([program](experiments/append-costs/sync_methods.c)) | None on three VMs: 119 to 176 per write and 151 to 217, against 129 to 242 | Rejected |
| Leaving a byte unread, so that Linux sends no bare ACK for two small segments in a row | 0.8 packets | Not built: closing such a socket resets it |
| A time slice of 10 ms for the node, so that the kernel's workers and the client preempt it | No change of the acknowledgement in four pairs of runs | Rejected |
| One signature per round | None: at this rate a round has 1.2 records | |

Alternating runs, two each. The HTTP/2 code did not change, so the last column divides by its time, which removes the machine's drift. The sums include what an idle node spends in the runtime and on links.

| | Sum, µs | Over the HTTP/2 time |
|---|---|---|
| `390d714a` | 1,514; 1,687 | 5.01; 5.32 |
| Deferred acknowledgements and tentative entries | 1,477; 1,507 | 4.92; 4.77 |
| Those with the own Raft core | 1,354; 1,421 | 4.57; 4.72 |
| All that is taken, with the shorter spacing below | 1,523; 1,549 | 4.83; 4.75 |

A deferral is granted for 58% of the followers' entries. The rest are within 18 ms of a publication, or behind an entry that the leader awaits.

## The tail

Each machine's result file has its clients' histogram. The slow appends were those of **whole organizations whose leader ran on a VM that lost 10 to 20% of its time**: they took
three to five times that VM's longest stall. Such a node reports a processing delay of 10 to 26 ms. From 10 ms its ticks stopped yielding to appends, and its rounds were spaced by the whole delay, once
at the follower and again at the leader. Both rules assumed that the delay comes from the node's own work.

21 VMs with [these switches](experiments/append-costs/switches.patch), acknowledgement p50 / p99 in ms. The hosts differed between runs, and the simulated members fell behind in some.

| Variant | Two runs |
|---|---|
| `e5fe6420` | 8.2 / 49 |
| Unchanged | 7.5 / 37; 8.4 / 78 |
| **Ticks always yield, and rounds are not spaced** | **6.2 / 26; 6.3 / 42** |
| Ticks always yield, and a leader hands over from 8 ms instead of 15 | 7.2 / 53; 6.5 / 37 |

The nodes' CPU time did not visibly rise without the spacing. A starved node still needs few rounds, so the spacing is now a quarter of the delay, and ticks yield up to a delay of 50 ms. That
combination was not run on VMs by itself. In `mixed-peak.json`, shortened, it took the acknowledgement p99 from 115 to 81 ms and the erasures' from 147 to 98, for 2.5% more CPU time (one run each).
That workload stops each node for up to 40 ms at a time, so no design reaches 20 ms in it.

## 20,000 appends per second

The leader spent 48 µs per append, over half of it on the request and its receipt, at 95% of its core, while the followers were at 43%. The client now gives the preferred node a backlog of 256 records,
and the rest to the other nodes. `hub-real-20000.json` on four cores that the simulated members share:

| | Acknowledgement p50 / p99, ms | Visibility p99, ms |
|---|---|---|
| Before | 186 / 671; 991 / 1,265 | 253; 498 |
| The node with the least backlog, the leader counting 256 less | 20 / 101; 44 / 282 | 220; 352 |
| **A follower, unless it has four times the leader's backlog** | 17 / 82; 30 / 228 | 219; 316 |

The [keys](key-runs.md) no longer end that rate. Three runs of 220 s side by side on a quiet machine, on tmpfs, kept their leader. Their visibility p99 was 202 to 204 ms in the first minute and 198 to 202 in the
last 40 s, and the acknowledgement's 56 to 72. The leader took 0.90 core and the followers 0.45, so with a prompt leader little is spread. The audit of the contents was cut short.

## The workloads

`5a8709f9` on a quiet 32-core VM, three runs; in the second the host withheld 2.5 cores. The last three workloads ran side by side on one disk.

| Acknowledgement p99, ms | Limit | Runs |
|---|---|---|
| `latency-20` | 10 | **11.3, 22.8, 12.9** |
| `members-1000` | 20 | **20.2, 24.4, 22.3** |
| `leader-faults` | 30 | 20.2, 22.4, 22.0; it passes |
| `mixed-peak` | 100 | 85, **132**, 84 |

In `latency-20`, 60 nodes keep 20 cores busy, and an fsync of their one disk takes 1.4 ms. In `members-1000` the client held each batch for 7.4 ms, because of its 1,250 appends/s. A node that answers promptly now gets half of that hold.
On one-core nodes the median fell from 13.4 and 14.0 ms to 12.1 and 11.6, with no visible change of the CPU time or the p99.

## The failover after a kill

The cause is confirmed: a process with one AIO context closes its descriptors 50 ms after SIGKILL, as with eight, and one with none or with io_uring after 0.2 ms. The kernel waits for RCU grace periods before it
closes the files. io_uring cost up to a fifth more per fsync on the VMs, and container runtimes refuse it by default, so AIO stays: the 190 ms are well within the limit of 400.

## Wrong guesses

- That a deferred acknowledgement saves a whole packet. The leader's next packet is then the second in a row, which TCP acknowledges at once.
- That the client's stay at a stalling node caused the tail. A client on that VM stalls with it anyway.
- That stalls on all three cores of one machine would reproduce the tail. With those, no switch changed the p99.

## What remains

[append-waits](append-waits.md) continues from here.

- A leader on a VM with a processing delay of 10 to 14 ms keeps leading for a minute, and doubles its organization's median.
- A reference whose block the siblings have not pushed yet still asks, and repeats its question on a timer. So does one where the fsync takes longer than the round trip.
- A quarter of the rounds send the leader's progress in a packet of its own, because its write took over 1.5 ms.
