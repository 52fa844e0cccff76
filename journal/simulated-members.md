# Simulated members in lacebench

## Problem

The failures under uneven load, partitions and bursts showed only on 900 machines, at about 100 core-hours a run. Smaller networks
lack the full network's ranges, links and packets. `lacebench relay` had those, but for one organization, without delays or faults, and through
a second implementation of the mesh protocol.

## Options

| Option | Outcome |
|---|---|
| A replica per simulated peer | Not built. Six real organizations have about 100 peers, and each would hash every block |
| Extend the scripted peers of `relay` | Not built. They would need the gate, fetches and proofs, and every protocol change twice |
| One replica for all, unchanged | Not built. It holds every block first, so real nodes would relay nothing, and all paths would take equally long |
| One replica behind a link adapter | Chosen. The adapter delays ranges by their shortest path, replaces the distances, and adds the subscriptions of the full topology |

The adapter's knowledge of the protocol is one file of about 110 lines. The rewrite of the data path that followed needed three lines in it.

## What it showed

Release e7e182e, one run each, on a 32-core machine that other jobs were loading:

| Workload | Result |
|---|---|
| `lagging-leader` | Fails: visibility 6.3 s |
| `slow-member` | Fails: acknowledgement 32.9 s |
| `busy-member` | Five limits fail: catch-up 9.6 s after the partition and 14.2 s after the burst, acknowledgement 6.6 s. The run was invalid, because the simulated members fell a second behind during the burst |

The whole tool, with its clients and proxy, took 2.4 cores in `busy-member`.

## What failed

- **We concluded that it cannot measure a node's ceiling**, because at 900,000 blocks/s on the loaded machine the shared replica fell
  behind. That was the machine; see below.
- **Frontiers every 5 s could not establish a maximum of 3 s** on 900 machines. Compressing them piecewise linearly was estimated to
  leave an error of a second anyway, so they are now recorded every second, and a result file is about three times as large.
- **A power loss almost never hit an fsync in progress**, so an acknowledgement that ran concurrently with its fsync passed. Stalling all syncs
  for 100 ms before the cut catches it.
- **Three fragments per payload missed a leak of any other part.** Indexing all parts would take 23 million entries for `slow-member`. Payloads
  now come from a shift register, so any 16 bytes are recognized without an index.

## Replacing `relay`

One run each on an idle 32-core VM, shortly after `650f4fb`: `one-organization.json` against `relay`.

| Blocks/s | Cores of the busiest node: workload / `relay` | p99 in ms: visibility / `relay`'s exposure |
|---|---|---|
| 45,000 | 0.35 / 0.35 | 137 / 51 |
| 600,000 | 0.67 / 0.66 | 311 / 477 |
| 750,000 | 0.82 / 0.83 | 811 / 764 |
| 900,000 | 0.94 / 0.89 | 724 / 8,737 |
| 1,200,000 | Invalid: the simulated members fell behind | |

The CPU figures agree, so `relay` and its second implementation of the protocol were deleted. Visibility includes the wait for the
creator's publication, which exposure did not. At 900,000 the two disagree: `relay`'s nodes fell back to packs and lagged, and the
workload's did not. We did not find out why, so ceilings from the two tools are not comparable.
