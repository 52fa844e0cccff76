# Catch-up at the full rate, and which modes it needs

## Problem

After [the stalls](partition-stalls.md) were gone, `split-165` still took 6.0 s and `return-165` 6.75 s on 495 VMs, against a limit of 6.
The [scaled-down simulations](simulated-cpu.md) were too noisy to say why.

## Model

[experiments/full-rate](experiments/full-rate/run.sh) runs 54 replicas in the simulator at the real rate: 45,000 blocks/s with 35% references,
on 165 chains that 18 organizations share. Machines differ in speed by 2x, and a leader is 1.5 times slower. Nothing is scaled, so the product's
thresholds apply. A run takes 2.5 minutes and 9 GB. Figures are single seeds, which differ by up to 2.5 s.

| Seeds 1; 2 | Split: median node, s | Last node, s | Copies | Most bytes per block | Return: last node, s |
|---|---|---|---|---|---|
| Before | 2.5; 2.6 | 4.0; 6.5 | 1.18; 1.24 | 94; 144 | 4.7; 5.0 |
| With the first five changes | 1.9; 1.8 | 4.0; 3.1 | 1.08; 1.06 | 72; 76 | 3.9; 4.3 |
| With all, and the [larger first window](partition-stalls.md) | 1.8; 1.7 | 3.1; 3.1 | 1.05; 1.04 | 65; 63 | Not run; 4.5 |

**The model was too kind.** On 495 VMs, nearly that code took 7.8 s in split and 10.5 s in return: no better than before, on another set of VMs.
There the sources were the bottleneck. They idle at 0.7 core, and a read of the store took up to 160 µs, for which the model charges about 10.

## Changes

Each gain is from an earlier form of the model, with or without that one change.

| Change | Cause | Gain |
|---|---|---|
| The count of active members falls by one per second | Each side of a split published three times as often: a backlog of short ranges, and twice the signatures after the heal | Split 6.8 to 4.4 s |
| The mesh's rate is the lowest of three seconds | Peers that catch up advertise a multiple of it. The live gap grew to 262,144, so nodes resumed early and replays raced the packs | Copies 1.11 to 1.08 |
| Packs that outpace the mesh suspend the organization's subscriptions | Half of the peers lag too, so no majority is ever far ahead | Split 4.5 to 3.5 s, copies 1.16 to 1.05 |
| A fetch from a sibling holds up only sources with a similar lead | The node that was ahead asked a lagging sibling for a few blocks, whose response stayed open for 3 s | Seen in traces only |
| Both siblings take a short backlog from the first node, which is a follower | A hop costs 0.5 to 1 s, and the leader has the least CPU time | Return 6.8 to 5.8 s. The follower alone: none in the model |
| Replays share 4 ms per step | On VMs, a node that was ahead of all its neighbors read ranges for them for 0.8 s per second, and its siblings got one pack per second | Not measured by itself |
| No repairs while packs outpace the mesh | Slow nodes took a fifth of the blocks twice | On machines 1.5 times slower: half the repairs, and uninvolved members' delay in return 2.3; 2.4 s against 2.9; 4.2 |
| Another source is tried when a backlog arrives more slowly than the mesh grows for 1.5 s; peers with a short lead come last | On VMs, 14,000 blocks/s from a saturated sibling counted as progress, and follow-up fetches went to peers that were catching up too | None in the model; not measured on VMs |
| The hash ring may grow during packs | Past the ceiling a node takes packs, and the ring shrank to 24 MiB. Rehashing targets took 39% of the core | See below |

`one-organization.json` at 990,000 blocks/s, one run each on a contended machine: without the ring's cap, rehashing took 27%, and the median node received
37 MB/s instead of 30, at about 42 bytes per block. Peak memory rose from 405 to 414 MiB. The cap dated from 549 MiB in `catch-up-dense`, when the
ring's size followed time and not misses. That workload now takes 374 MiB without it and 380 with it, and `busy-member` 279. The simulated
members could not keep their schedule at that rate, so the runs are formally invalid, and the rate still falls somewhat past the ceiling.

## Failures

- **A busy source refuses a second fetch**: the three siblings then started at different sources, and the most bytes per block rose from 64 to 106.
- **Smaller packs**, to shorten each hop: no gain, since a busy source then delivers less per turn of its loop.
- **A first window of 4 MiB** looked worse in the model (5.8 against 4.9 s). On VMs a larger one gained 1.5 to 3 s.
- **Suspending for any backlog** delayed the blocks of uninvolved members by 2.0 s in return, against 1.3. It now takes a lead of two live gaps.
- **Choosing between fan-out and chain only at the start**: behind a source that was itself catching up, the lead looked short, and
  `returning-creator` took 56 s instead of 37.

## Modes switched off

`slow-member.json --running 14,15`, up to ten runs at once on 32 cores. The limit of the longest acknowledgement is 2 s.

| Switched off | Passed | Longest acknowledgement, s | Copies | Decision |
|---|---|---|---|---|
| Nothing, before the deletions | 2 of 3 | 0.5-3.5 | 1.04-1.26 | |
| Suspension for overdue gaps; its doubling minimum duration; keeping the fetching role for 1 s; no hedge for a relayed backlog | Each 1 of 1; together 7 of 7 | 0.6-1.4 | 1.00-1.06 | Deleted |
| Also: no hedge from outside on congested links; smaller packs there; the penalty for lag | 3 of 3 | 0.6-1.3 | 1.03-1.07 | The first deleted. Smaller packs stay, since the first window has grown. The penalty is for slow VMs, which this workload lacks |
| Those, and slow packs prolong congestion | 1 of 3 | 1.6-22 | 1.20-1.54 | Kept |
| Those, and no repairs while a queue forms, a neighbor's lateness, the delayed handover of an entry | 5 of 6 | 0.5-3.6 | 1.10-1.45 | Kept; not separated |
| Those, and the window that follows the link | 0 of 6 | 2.2-26 | 1.51-1.73 | Kept |
| The same with that window, but without the siblings' reports of delay | 0 of 3 | 6.4-23 | 1.45-1.61 | Kept |

In the model, the deleted modes changed neither split nor return. Without the grace period after a suspension, repairs rose from 80 to 150 per node, so it stays.
The deadline extension and the penalty for delay cost nothing to remove here, but [slow VMs](slow-nodes.md) needed them. Failover and the early repair of a silent creator have
tests that fail without them.

One run without several of these modes showed a trap: a brief suspension lasted for the whole transfer of one long chain, and other members' blocks waited
for 40 s. A long chain now never prolongs a suspension.

## A gap just below the live limit

`TestSlowNodeDoesNotFetchTheSameBlocksFromSeveralNeighbors` failed for 4 of 30 seeds, with 1.10 to 1.14 copies, and the read barriers
moved its own seed among them. When all creators' gaps but one had outgrown `MaxLiveGapPerCreator`, the node resumed that one's
subscription beside the fetch, and received its 16,000 blocks twice. Beside a fetch of longer gaps, the limit is now half. The same
30 seeds give at most 1.02 copies.

## Two siblings in one tick

`TestBacklogEntersTheOrganizationOnceInFewRoundTrips` failed for 11 of 20 seeds. Siblings tick together, so two started the fetch of a
backlog before either had heard of the other's. A node now waits 40 ms times its index, and 30 seeds pass. That timing exposed another
delay: after subscriptions had resumed for one step and were suspended again, a sibling's block still waited 400 ms for their replay.
