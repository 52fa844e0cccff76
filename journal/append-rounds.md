# Fewer rounds per append

## Problem

An append cost a one-core leader 370 to 670 µs. The target was 100 µs at 1,500 appends/s, an acknowledgement p99 of 35 ms on small VMs, and
three times etcd's rate. Three controllers with two measures of load decided when to propose, which follower to batch and when to yield, and
their thresholds (2 and 5 ms of processing delay) were below the 7 to 11 ms that a healthy small VM now has at peak.

All figures are from a 32-core VM whose load average was 50 to 200, with a shared disk and 1 KiB payloads. Other jobs also ran on the
pinned cores at times. Counts per append repeat within a few percent; CPU time varies by a fifth, and a p99 by a factor of three or more.

## Roofline

[measure.py](experiments/append-cost/measure.py) pins the three nodes of a devnet and sends Poisson arrivals. The leader took 1,270 to 1,630 µs per append at 150/s,
280 to 300 at 1,500/s, 84 at 8,000/s and 48 with 256 callers. That fits two terms:

| | Cost | Of which |
|---|---|---|
| A record | about 40 µs | The receipt 22; salts and hashes 6; applying 6; copies and TLS |
| A round, with the client's batch | about 800 µs | 15 to 20 context switches, five packets sent, an fsync; half of it in the kernel |

So 100 µs needs 13 records per round, which at 1,500/s is a round every 9 ms. No saving in user code comes near that.

## Each change

One run each at 1,500/s, in this order. Fsyncs include those of the graph.

| Change | Leader: µs, switches, writes, fsyncs per append | The cheaper follower: µs, fsyncs | p50 (ms) |
|---|---|---|---|
| Before | 276, 4.9, 1.87, 0.36 | 136, 0.36 | 4.5 |
| The event loop keeps its workers and timers | 285, 4.8, 1.80, 0.34 | 135, 0.34 | 5.0 |
| Up to 16 receipts are signed on the loop | 222, 4.5, 1.67, 0.31 | 126, 0.30 | 5.5 |
| The rules below | 268, 4.6, 1.44, 0.31 | 82, 0.07 | 5.8 |
| The client's interval grows with the rate | 168, 2.2, 0.56, 0.09 | 62, 0.06 | 11.8 |

The first two are within the noise here. They stay because the profiles of small VMs showed 1.2% of a node in growing the stacks of new goroutines, those of the API included.

**The client** holds a batch for 65 µs per record of the last 100 ms, at most 10 ms. Holding at the leader would save the round but not the
client's packets and the HTTP/2 server's wake-ups. An earlier attempt lost 40% with a few closed-loop callers. Now a batch leaves at once when as many
records are outstanding as ever were recently, since nobody else is coming: 1, 4 and 16 callers got 520, 1,960 and 5,140 appends/s, against 650, 1,000 and 3,680 (one run each).

With the full network's load (`lacebench relay --append-rate 1500`, tmpfs), a leader without appends took 0.265 core. With them:

| Three alternating runs | Leader's cores | µs per append | Acknowledgement p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Before | 0.487, 0.554, 0.562 | 148, 193, 198 | 4.1, 6.0, 5.9 | 92, 44, 60 |
| After | 0.419, 0.452, 0.419 | 103, 125, 103 | 12.1, 11.8, 11.0 | 34, 64, 112 |

**The target is missed narrowly, and the median append of a busy member takes 6 ms longer.** At 8,000/s the leader took 0.79 core, and other members' blocks
were exposed after 31 ms at p50 and 160 at p99, against 77 and 241 (one run each).

## The rules

1. **Overlapping requests get a round per processing delay**, at most 40 ms apart. Before, the spacing was twice the commit latency, and
   an entry of 32 records was exempt, so the busiest members were never paced.
2. **The slower follower always gets its entries with the heartbeat**, or at once when a commit takes twice as long as usual. Before, it got them every 40 ms if
   either of two thresholds was exceeded, so a stall of the other follower cost up to 40 ms. Questions about references and read barriers follow the same rule.
3. **A saturated leader yields to a follower that is not saturated and has half its delay**; a lagging one, to any that does not lag. Without the condition on the follower, three
   small VMs at 1,700 appends/s, with delays of 40 to 170 ms, moved leadership every 4 to 5 s.

The log grew by 1 MiB of zeros at a time. On small VMs, whose hosts supply memory on demand, writing to the own log took about 27 ms of CPU per MiB (from
the profiles), and all three nodes took that step in the same round. It now grows by 16 writes' worth, at least 64 KiB. On the large VM that costs the same per write
(82 and 115 µs against 88 and 103), and no zero-filling costs 160. The gain on small VMs was not measured by itself.

## Against etcd

[etcdwrite](experiments/append-cost/etcdwrite.go.txt) drives etcd 3.7.5, built from its Go module. With 256 callers lace had 25,800, 26,700 and 22,700 appends/s
against 11,600, 12,900 and 9,300: **2.1 to 2.4 times, not 3**. The changes above did not move this figure (18,900 and 20,600 before; 18,600 and 20,400 after, under more load).
On four cores the profile is flat: receipts 9%, the three sequencer loops 14%, the log's writes 5%, checkpoints 4%, the client 17%, and 17% idle.

## Wrong guesses

- That `power-faults.json` failed its 2 s limit, at 4.7 s, because of an election or a reference. The client was waiting for the dead node: two earlier power failures
  of the whole organization had doubled its timeout three times. Five seconds of prompt answers now reset it, and the slowest append took 1.0 s.
- That publication stalls for a second after a transfer of leadership. Own blocks were exposed without a gap around three transfers, and the gaps came with full gates. Probably a range with 50 references, each on
  two nodes but not the same two, waits for the slowest node.
- That these rules made `erasure.json` fail its latency limits, with erasures at a p99 of 0.5 and 40 s in two runs on the saturated VM. The first release, run beside this version on a 25 s
  excerpt, was as slow: 8.7 s against 6.7 s on the disk, and 256 against 279 ms on tmpfs. Scattered overwrites share the appends' fsync, so a disk that runs out of operations delays both.
