# Paths that are slow, or pass only small packets

## Problem

Every choice of a path rested on liveness: a leader led while its heartbeats arrived, an address was good once TCP connected, and
a client stayed at a node that answered pings. So a leader behind 300 ms of delay kept leading, and a link reconnected into an MTU
black hole every 3 s, which kept erased content on a follower beyond 60 s.

## The principle

**Judge a path by the work that it completes, beside an alternative that does the same work.** No absolute limit is involved, so
nothing moves where all paths are equally bad.

| Choice | Work | Alternative |
|---|---|---|
| Leader | A probe per tick through the Raft link's queue; the 90th percentile of 40 | The same probe between the followers, only while the leader has no path under 15 ms |
| The follower that completes a quorum | The same probe | The other follower |
| Address and segment size of a link | The handshake, padded to a full TCP segment in both directions | The next address after 250 ms, and segments of 1,200 and 536 bytes after 1 s |
| A degraded link | Its keepalives | A new handshake after 5 s and at doubling intervals, which replaces the link only if it is better |
| The client's node | The append itself | Its [hedge](leader-failover.md#the-client). A node that loses by far is avoided for 2 to 32 s, and then gets a hedge after 19 ms |
| The same, for calls that are not hedged | Two health checks, after a call of 150 ms | Two at the next node |

## Options that lost

| Option | Why |
|---|---|
| The link's lowest round trip | It takes 20 s to rise, and never shows loss |
| The leader's commit latency | It includes the disks, and the hedge delay for a badly chosen follower, which feeds back into itself |
| The leader's probes against the followers' lowest round trip | Two stalling followers would look like a slow leader |
| `TCP_INFO` | It sees only the first hop behind a proxy, and the simulator has none |
| Padding alone, so that a black hole equals a cut link | Enough for one path. With all paths affected, nothing would link |
| Smaller segments after each timeout | Every pause or partition would leave links with them |

## Results

100 appends/s from the Go client, through a router between network namespaces; the fault starts after 3 s. One run each.

| Fault | Longest append | p99 from 15 s | Elections |
|---|---|---|---|
| The leader's packets take 60 ms more | 0.24 s | under 10 ms | 1 |
| The leader loses 20% each way | 1.8 s | 10 ms | 1 |
| The leader has 2 Mbit/s, and needs 3.2 | 9.1 s | 10 ms | 1 |
| The leader's paths drop jumbo frames | 1.3 s | 10 ms | 1 |
| All paths drop jumbo frames | 4.8 s | 10 ms | 2 |
| All paths drop packets over 1,400 bytes | 6.4 s | under 10 ms | 3 |
| Only the client's path to the leader drops jumbo frames | 0.39 s | under 10 ms | 0 |
| Only that path loses 15% | 0.23 s | under 10 ms | 0 |

With jumbo frames dropped between the leader and one follower, the erased content left that follower after 5 s.

## What the first version missed

- **A congested leader.** Its followers lagged, so none reported that it could lead, and no transfer could have completed behind
  the queue. Every append failed for good. The comparison now travels in the probe's answer, and a leader whose paths take over 600 ms
  closes its links and abstains from the election. Waiting for both followers' answers failed too: one probe took 7 s.
- **A backlog that grows before the comparison ends.** With 300 ms more at the leader and 150 appends/s, leadership moved after 20 s instead of 5 in 3 of 11 runs, and
  appends took 6 s. Each probe then waited 5 s, the followers' result needed two of them, and the samples behind the backlog were discarded, so the leader
  did not count as congested. Followers now send their result each tick, and any probe's wait counts for that. 12 of 12 runs then moved within 8 s of their start.
- **The client behind a jumbo black hole.** Its TLS handshake has no packet that large, and it cannot ask for padding. It now reduces
  its segments once every node has timed out twice.
- **One outage** stayed in the percentile for 6 s, and so moved a leader that had survived it. One of the last seven probes must now be slow too.
- **The return to a slow node** cost the full hedge delay each time, which gave a p99 of 0.2 to 0.4 s.

## A leader that is slow because it leads

At 30,000 own appends/s, leadership went round all three nodes within 10 s, since each had twice the processing delay of a
follower as soon as it led. A leader now predicts a successor's delay as the reported one divided by the share of spare CPU time that
leading leaves, from the rate of records and bytes that it carries. That constant fits one kind of machine only. So a successor that is
slow within 6 s also concludes that it has inherited the cause, and for some minutes tolerates twice its delay, or twice its
predecessor's if that was lower.

| Own appends/s on one-core nodes, 15 s, one run each | `e5fe6420` | Now |
|---|---|---|
| 20,000: elections | 0 | 0 |
| 30,000: elections | 3 | 0 |

At 20,000, the visibility p99 was 447 ms in that run and 298 on later code, with the load generator on the nodes' cores.

On 495 VMs, 165 organizations had 71 and 79 transfers in 22 s under `e5fe6420`, and 82 to 91 under that rule; the early election of
[leader-failover](leader-failover.md) was attempted once per run at most. No leadership went back and forth. But two thirds of the transfers left a VM
that lost under 10% of its time and had spare CPU time, and about a fifth went to a worse one, mostly while the load ramped up. A delay of 5 ms
was simply no evidence. One under 15 ms now counts only after a minute. The first rule also let a starved successor keep the leadership,
since it took its own slowness for inherited; hence the predecessor's delay.

A large record fills the leader's links, and so looked like a slow path: one of 4 MiB on 10 Mbit/s moved the leader after its transfer.
Probes behind a large transfer are now discarded. That record also outlasted the request's 5 s, and each retry and hedge added a copy
to the queue: 15 to 19 s, and sometimes no success. The deadline now grows with the content, large calls are not hedged, and the record
takes 7 s, or 11 through a follower.
