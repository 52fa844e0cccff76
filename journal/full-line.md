# A line that suddenly fills

## Problem

With [two entries](hedged-subscriptions.md), appends waited up to 4 s when an organization's line suddenly became too slow, and the manual's remedy was a setting.

## Cause

`slow-member.json --running 14,15`, with each node's queues logged ten times per second. Its 4 Mbit/s per node carry not even one copy as live ranges.
The second entry ended after 0.35 to 0.55 s, but the subscriptions only after 0.9 to 1.25. Each `Unsubscribe` then waited in a queue itself, while the siblings
kept forwarding. The slow appends did not wait for their references, as the known issue had it. **They waited for their commit**: the own chain's replication
got an equal share of the line with eight links whose queues had grown to over a second.

## Options

The longest acknowledgement in seconds, two runs at a time on four cores, with the workload cut to 13 s. Its limit is 2.

| Variant, with all above it | Runs |
|---|---|
| Before | 1.2 to 3.7 in seven runs, three of them over 2 |
| Siblings send their clock with each tick, and a congested node sends them no ranges | 1.2, 1.2, 2.0, 2.3 |
| **A queue that grows beyond 200 ms is a congestion after 50 ms instead of 300**, checked with each tick while links are late | 0.6 to 1.5 in 22 runs, and 2.1 in one |
| One entry, with the same code | 0.6 to 1.4 in six runs |

The subscriptions now end 0.45 s after the fault. The whole workload, with all 16 organizations, took 1.14 s. At 6 and 9 Mbit/s, no append took over 0.25 s.

A line between one and two copies would be filled anew every 10 s, so the pause of the second entry doubles whenever its return makes the links late within 3 s.
Only a unit test shows that: at 9 Mbit/s the second entry fitted on its return.

## Not built

- A window in time on each sibling link. It would also close for a sibling that merely stalls, and turn its next ranges into reads of the store.
- Pausing packs while the own chain's link has a queue. That would shorten the seconds after the peak, in which a commit takes 0.3 to 1 s, but hardly the peak.
- The client repeats an overdue append at a second node, which adds to the leader's line just then.

A node that is short of CPU time as well does not take its queues for congestion. One such run, beside another workload on the same four cores, took 6.6 s.
