# A few slow nodes do not set the mesh's rate

## Problem

Creators published for the lowest rate of ranges that any node named, which spread as a distance vector. Among thousands of nodes one is always slow, tailing or
dishonest, so a real network would have stayed at 3,750 ranges/s: 0.7 to 0.9 s at p99 with 3,000 members, where [a mesh without one](large-meshes.md) takes 0.34.
And `members-1000.json` passed only two runs of three, with its leader at 0.77 to 0.80 of its 0.8 core.

## Options

| Option | Verdict |
|---|---|
| A tailing node names no rate | By argument: leaves slow organizations, slow nodes that do not tail yet, and dishonest members |
| The k lowest rates spread, with their members | By argument: k values per link with a distance each, and without signatures one member can invent all k |
| Each node passes on a quantile of what its neighbors pass on | By argument: an iterated quantile sustains itself, so a region that was once slow stays so |
| **A creator takes the rate that four fifths of itself and its neighbors name for themselves** | Built. The peers are a random sample, so nothing has to spread. The distance, its limit and the relay with each tick are deleted |

A node has 23 rates, of which it ignores the lowest four. Standby links count too, although their rate can be a second old. A member has one vote there, a neighbor of protocol
version 4 counts as slow, and so does a tailing node. If nodes are slow independently, this share of the creators stays at their rate (binomial, calculated):

| Slow nodes | 1% | 5% | 10% | 25% | 50% |
|---|---|---|---|---|---|
| Creators that follow them | 0.0003% | 0.5% | 7% | 72% | 99.9% |

So the p99 is that of the fast nodes up to about 5%, and a network of mostly small VMs stays at speed 1. With regional peers, a creator follows mostly its own region.

`lacebench`'s simulated members followed the slowest real node, which would have hidden what a slow member now has to take. They now ignore a throttled organization unless all running ones are throttled.

## What the others gain, and the slow ones pay

`experiments/campaign/slow-minority.json`: 3,000 members, of which one has 30% of its time on all three nodes. One run each, side by side on an idle 32-core VM.

| Visibility p99, ms | At a healthy member | At the slow one |
|---|---|---|
| The lowest rate | 693 | 1,713 |
| **Four fifths** | 352 | 1,808 |

The other cases are one real organization of one-core nodes on a shared machine, with the simulated members' interval set to that of either rule. One run per figure.

| Visibility p99 at the last node, ms | At 3,750 ranges/s | At 5,300 to 8,500 |
|---|---|---|
| 3,000 members; one node stopped for 75% of the time, which tails | 1,529; its siblings 890 | 1,676; its siblings 424 |
| 3,000 members; all three at 50% | 960 | 1,321 |
| 300 members; all three at 25% | 288 | 452 |
| At 12%, where they take packs | 1,769 | 2,270 |
| A leader with 20,000 appends/s | 196 | 208 and **347** |
| Small appends' acknowledgement beside ten records of 4 MiB per second | 37 and 44 | **54** |

**So a fast mesh does cost a weak member**: little if it takes packs anyway, and up to 1.6 times its latency if it could just afford the base rate. Merging saves only signatures, and only
within one step. A parent that cut packs at the subscriber's pace, as a [tailed sibling](tailing.md) does, would save the rest. A whole slow organization still fetches them one at a time.

## A margin with 1,000 members

The leader's profile was flat, except that 430 keys had no [table](signature-tables.md), and their quarter of the signatures took over half of the verification: about 40 µs each against 9.
Tables now shrink to 3 bits per window until every member has one, within 96 MiB. At a fixed rate, on a shared machine, signatures fell from 36 to 28% of a node's profile with 1,000 members, and from 35 to 32% with 3,000, where
tables were still being built. **The control spends any such gain on more ranges**, so only its target makes a margin. One run each, on an idle 32-core VM:

| Visibility p99, ms; acknowledgement p99, ms; busiest node, cores | `members-1000` (200; 20; 0.8) | `members-3000` (400; 20; 0.8) |
|---|---|---|
| Before | 144; 15.2; 0.78 | |
| Four fifths, and tables for all | 143; 15.6; **0.81** | 325; 17.3; 0.76 |
| Also a loop share of 0.32 instead of 0.4 | 172; 14.1; 0.67 | 384; 16.2; 0.69 |
| Not taken: also two Ps instead of four | 168; 16.1; 0.66 | |

The product has 0.33, which grows from a publish interval of 170 ms instead of 200, so 3,000 members get about the mean of those two rows. [Performance](../docs/performance.md) has the final runs.

## The final campaign

At `a745c116`, `members-1000` and `members-3000` each passed three of three, with the busiest node at 0.67 to 0.73 core. Twelve runs on 21 one-core VMs stayed at speed 1, with 2,750 ranges/s.

**A busy node is a slow node too, and the benchmark hides that.** Where all running organizations are busy, the simulated members follow them. So the last column sets their interval to 40 ms, as
members with idle cores would. Four workloads ran side by side on a 32-core VM.

| p99, ms (limit) | 3,600 ranges/s, three runs | 7,500, one run |
|---|---|---|
| Visibility beside 20,000 appends/s (300) | 191 to 194 | 158 |
| Small appends beside large records (50) | 38, 43, **55** | **64** |
| Visibility of the blocks of `decision-pair` (300) | 278 to 288 | **304** |
| The watches of `many-feeds` (300) | 192, 232, **323** | **574** |

## What stands in the way

- **A node whose clients fill its core does not tail**, as long as its ticks are prompt, so it pays for every range. Starting to tail by the CPU's load was not tried.
- **`many-feeds` has regressed at the base rate**, from 48 to 91 ms and 0.83 to 0.88 core at `a8c1ff21` to 151 to 701 ms and 0.89 to 0.97 core, also alone on a VM. The two were not run alternately, and the cause is not known.
- **Small appends beside large records missed 50 ms in three runs of six**, after 31 to 43 ms in [large-records](large-records.md). The write and fsync of such a record are still in the ordered log; no profile of these runs was taken.
