# One packet out, one back

## Problem

On busy one-core VMs an acknowledgement took 12 to 17 ms at the median, against a bare relay's 3, and own appends caused half of a node's
context switches. The targets were 6 ms there, a p99 of 10 ms in `latency-20.json`, and the least CPU time.

**The latency fell, and the first target is missed narrowly: 7 ms on 495 VMs. The CPU time of a healthy node did not fall**, because the cheaper
rounds were spent on having more of them.

## One append, counted

[count_costs.py](experiments/append-path/count_costs.py): three nodes pinned to one core each, 270 Poisson appends/s of 1 KiB, ext4. The figures are per append,
and include the publication and the idle node (0.3 segments, 1.1 switches, 70 µs). The machine's load average was 20 to 60, so counts repeat within 5%, but CPU time only within 20%.
"Now" also has [one thread](one-thread.md), at speed 1.

| Client at the leader: leader, fast follower, other | `e5fe6420` | Now |
|---|---|---|
| TCP segments sent | 3.8, 2.0, 0.4 | 2.5, 1.2, 0.5 |
| System calls | 39, 26, 6 | 21, 16, 6 |
| Of those `stat` and `fstat` | 3.7, 3.7, 0.4 | 1.1, 1.1, 0.4 |
| fsyncs | 0.9, 0.9, 0.1 | 0.9, 0.9, 0.1 |
| Context switches | 18, 12, 3 | 6.1, 4.6, 1.7 |
| CPU µs, two alternating runs | 675, 331, 159; 622, 355, 100 | 495, 243, 101; 543, 247, 98 |

| A client at each node: sums over the nodes | `e5fe6420` | Now |
|---|---|---|
| TCP segments; system calls; fsyncs; switches | 10.7; 100; 2.5; 44 | 6.5; 52; 2.2; 14 |

From the code, for one round. Packets are those between machines, with the client beside one node.

| | Round trips before | Now | Packets before | Now |
|---|---|---|---|---|
| At the leader, from its own machine | 1 | 1 | 3 or 4 | **2** |
| At the leader, from a follower's machine | 2 | 2 | 5 or 6, and window updates | 4 |
| At a follower | 2 | **1** | 6 to 8 | **3**, or 4 if the leader's fsync is long |
| A reference adds, at the leader | 1 | 1 | 2 | 2 |
| A reference adds, at a follower | 1 | **0** | 4 | **0** |

Goroutine hand-offs are unchanged. At the leader: the HTTP/2 reader, its connection, the handler, the loop, the write's worker, the loop, the link's
reader, the loop, the stream's sender, the connection and a new writer. At a follower: the link's reader, the loop, the worker, the loop. With one
thread they wake no other. The publication adds a timer, a worker and the replica's loop, once per interval.

## Each change

| Change | Own gain |
|---|---|
| **The follower derives the hash before the commit**, and sends it with its acknowledgement. Progress joins packets that leave anyway | Segments 3.8 → 2.6 at the leader, 2.1 → 1.1 at the follower. CPU time within the noise. An append at a follower takes one round trip, not two |
| One `stat` per write, not four | 2.6 system calls per node and round |
| The probe for lost entries waits for the next packet | About 3 packets per heartbeat (simulated) |
| Rounds are spaced by a quarter of the processing delay, later by its square | Not measured alone. It is most of the latency gained on VMs, and why their CPU time stayed |
| **The client appends at a much nearer node** | Saves its round trip to the leader. Costs 4 more socket calls per append: 1,084 µs against 874 over the three nodes |
| HTTP/2 window updates share a packet | Segments at the leader 2.8 → 2.4, across a rebase |
| The leader checks the standing for a follower's references | One round trip and four packets (simulated) |
| **Ticks yield to the network poller** | `busy-270.json` without delay, two runs each: p99 18 and 11 → 9.4 and 9.4 ms; p50 3.4 and 3.2 → 2.8 and 3.0 |
| Timers of prompt rounds are canceled | Leader's switches 9.0 → 8.75. Barely above the noise |
| No commit index beyond the awaited entry | 5.3 → 3.9 frames per append at two followers in turn (simulated) |
| With that, an entry shares the packet of a short fsync | Segments 7.1 → 5.7, fsyncs 2.5 → 2.2, a client at each node, tmpfs. p50 + 0.25 ms |
| The client holds nothing below 500 records/s, nor for distance | At 270/s the hold had merged a sixth of the records, for 0.8 ms on average and 2.5 ms at p90 |
| A busy node gets few rounds in every role | At most 60 fsyncs/s under 1,000 appends/s (simulated). A follower throttled to 0.25 kept its 50 ticks/s with and without, so three local pairs show nothing. **Not measured on VMs** |

`latency-20.json` at half its length, on a quiet 32-core VM, alternating:

| Acknowledgement p99, ms (10) | Three runs | Busy cores |
|---|---|---|
| `e5fe6420` | 11.7, 7.3, 8.1; later 12.2, 8.6, 9.5 | 12 to 14 |
| Up to the yields | 10.6, 11.6, 13.9 | 19 to 21 |
| **All** | **10.7**, 9.3, 9.5 | 18 to 19 |

So it holds in two of three runs, as it did before. [Faster ticks](speed.md) take the CPU time and the disk that the rounds have freed.

## Why the derived hash is safe

The rule of [applied-state.md](applied-state.md) is that a sibling has computed the same hash from its own state and log. That needs no commit, only equal logs,
which an equal index and term prove. `DeriveNext` shares the header's code with `Apply`, uses the node's own key table, and declines whatever else could decide
a block. The leader then asks as before, at the price of a round trip, as it does beside a sibling of protocol 4.

| Rejected on paper | Flaw |
|---|---|
| The leader syncs first, always | One packet each way with no new message, but the fsyncs add up, and a follower's request still needs the leader's hash |
| A hash that ignores idempotency keys | Two nodes would agree on a block that one wrong key table has caused |
| No reference round trip at the leader | A follower's bar would have to stop an entry that the leader's log already holds |
| A follower delays its acknowledgement | The publication would need a timer for it, which costs the wake-up again |

## Wrong guesses and failures

- **That cheaper rounds would lower the CPU time.** On VMs, before the last five changes, own appends took 0.12 of 0.30 core. A round runs on cold caches, and its profile is
  flat: no step but the socket writes exceeds 4% of the node. Only the number of rounds is a lever, and `cluster.BusyDelay` sets the trade.
- **A yield starved its caller.** Beside a job that never yields, a tick got 0.3 ms per time slice. It now runs for as long as it has waited.
- `runtime.Gosched` does not poll the network, and a stopped timer still wakes its thread unless another is added.
- A follower that was too slow to report was not batched, so the slowest nodes got the most packets.
- The derived report first replaced the applied one. A leader that rebuilt its indexes then never learned that its followers were ahead.
- **The leader panicked** when a follower's link closed while its request waited for a round. 1,500 seeds had missed it, and 2,000 found it twice.
- A follower with a full disk stored published blocks while the entries that it had to refuse were deferred.

## What remains

[append-costs](append-costs.md) and [tentative-entries](tentative-entries.md) continue from here.

- The runtime's monitor thread causes 45% of an append's switches: every `pwrite`, `stat` and API socket call wakes it. With 10 ms of timer slack they fell from 20 to 11.
- The last `stat` is 1.6% of a node on VMs. It keeps a write to a [deleted log](bugs/110-deleted-own-log.md) from being acknowledged.
- HTTP/2 takes 9% of a node there. Its write deadline and the stack of its new writer goroutine are a fifth of that.
- The batch verification of a tick cannot yield.
- A reference at the leader still takes a second round trip, so `leader-faults.json` has an acknowledgement p99 of 35 ms (30). Sending such records to a
  follower would pass it, but only because that workload's client is next to all three sites at once.
