# Naming the cause of a slowdown

## Problem

With appends slowed from 5 to 690 ms, the console showed a green "Ready", no lag, and a round trip of 0.6 ms, which was the lowest
of 20 samples. The only histogram was that of fsync. The timing may cost 1% of a node's CPU time, and no wake-up, timer, packet or
allocation per append or range.

## Decision

- **Spans.** `stagetrace` already had a call at each stage of a range. Those calls now read the monotonic clock once and feed a
  histogram (47 ns together). An append carries its current stage and that stage's start in one atomic word, so a scan of the
  pending operations gives the age of the unfinished ones without the event loop.
- **Symptoms, then causes.** A node reports only what it observes: its pauses, a slow link, a slow stage. Its keepalives to the
  siblings carry that list, which is empty on a healthy node. Each node explains the union. A pause accounts for the slow links
  at either of its ends; two slow links of one node blame that node; a slow stage gets advice only if no cause is known.
- **A link is compared with itself:** with its lowest round trip of 12 to 24 hours, which survives reconnections.

## Options that lost

All by argument, except the last two.

| Option | Why |
|---|---|
| Diagnose in `lace status`, from all three nodes | The console and the alerts see one node, and would each need the logic again |
| Each node alone | A pausing sibling and a stalling link give the same samples. A follower sees neither the leader's disk nor the link between the others |
| The leader's path probes | They exist only from the leader, and are reset by the transfer that a slow path causes |
| `TCP_INFO`, to tell a paused process from a dead link | A proxy acknowledges too. The third node tells them apart |
| Fixed limits for links | 280 ms is healthy between continents and a fault inside a city |
| A percentile per stage | A client that waits for each append has 1 slow sample in 60 while it spends 70% of its time in it. The rule takes the share of the time |
| The Prometheus library's histograms | They give no window, and with doubling buckets 690 ms reads as anything from 512 to 1,024 |
| A pause probe with a timer of its own, every 100 ms | An idle node took 15.7-20.0 ms/s beside 13.6-19.5 before (three alternating runs). It now shares the read monitor's timer of 250 ms |
| A pause explains each link delay of up to twice its length | Pauses of 50 ms then hid a peer that was 280 ms slower. Their sum must now cover the delays' sum |

## Measurements

CPU profiles of 15 s of the three one-core nodes of `one-organization` (45,000 blocks/s, 4,600 ranges/s, 0.3 cores each), without
the streaming of single events that only `lacebench` turns on. A comparison of two builds cannot resolve 1% on this machine.

| Share of a node's CPU time | Five runs with the first probe | Three runs of the final code |
|---|---|---|
| Clock readings and histograms | 0.38% | 0.37% |
| Symptoms and reports | 0.06% | 0.12% |
| All scrapes, of old metrics too, more often than every 15 s | 0.25% | 0.30% |

A run has only 5 to 17 such samples, so the sum of single runs lay between 0.38% and 1.24%. One scrape takes 6.9-8.9 ms instead of
4.6-5.7. No scrape of those runs named a slowdown.

| Browser test, six runs beside eight busy loops and a second copy on four cores | Named after, s |
|---|---|
| A sibling is stopped for 700 of every 900 ms | 1.7-2.9 |
| It stays stopped | 2.9-3.1 |
| The link between the two other nodes stalls in that pattern | 2.9-5.0 |
| It stays stalled | 2.9-3.2 |
| A peer gets 500 ms, beside a healthy one at 300 ms | 2.8-3.1 |
| Peers at 110 and 220 ms, siblings at 40 to 120 ms | nothing named |

On idle devnets, pauses of 150 in 200 ms, 300 in 600, 700 in 900 and 2 in 4 s gave only the pause in all 12 readings. The first two
were measured as 2.3 s of 12 instead of 9 and 6, since the probe sees only its own lateness. Hence "at least".

## Limits

- A link that was slow when both ends started counts as distant, up to 400 ms. A permanent change of route is named for up to a day.
- A peer's pause looks like a slow link, since reports stay inside the organization.
- Slow API calls are shown but name no cause, since a caller can ask to wait. A call that hangs is in no histogram.
- The console shows the append times of its own node, which has none while the clients use another.
- A sibling of the fourth release sends no report, so its pause is named as two slow links.
- Prometheus evaluates every query of the dashboard in a test, but no Grafana has rendered it.
