# Peers from the own region

## Problem

[regions-and-loss](regions-and-loss.md) concluded that regional peers could gain little, since the best path is within 3 to 32 ms of a direct link. That
looked at medians, and at the last node only. In a region of 20 among 300, 27% of the members have no near peer. Their blocks reach a
neighbor across an ocean and back, and a lost packet on their way in has no near peer to repair it.

## Calculation

`experiments/mesh-latency/paths.py`: shortest paths at degree 20, with 10 ms per relay and a publication every 40 ms, over four graphs. p50 / p99 in ms.
A direct link has a p99 of 133.

| Members by region | Regional peers | Best path to the last | Last organization | Of that, beyond the best path | Within the smallest region |
|---|---|---|---|---|---|
| 100, 70, 30, 40, 40, 20 | 0 | 114 / 166 | 172 / 231 | 54 / 88 | 146 / 157 |
| | 3 | 114 / 137 | 170 / 214 | 52 / 78 | 33 / 55 |
| | **6** | 114 / 136 | 167 / 206 | 52 / 74 | 22 / 33 |
| | 10 | 114 / 136 | 167 / 203 | 52 / 68 | 11 / 22 |
| 200, 60, 20, 10, 6, 4 | 0 | 114 / 185 | 166 / 250 | 51 / 77 | 146 / 168 |
| | **6** | 114 / 135 | 161 / 200 | 48 / 70 | 11 / 11 |

So a third of the peers gains 25 to 50 ms at the p99, and over 120 ms for a decision within a small region. More gains 3 ms. A further rule that gives each
member a peer in every other region gained at most 11 ms, and was not built. If a third of all members and a victim's whole region are dishonest, its 14 other
peers are all dishonest with a probability of about 2 in 10 million.

## Options

| Who says where a member is | Result |
|---|---|
| Nobody: each keeps the nearest of 40 derived candidates | A small region has 1.3 members among 20 further candidates. Links would also move with measurements, and members open firewalls for each |
| A setting, like `mesh.degree` | 300 members would have to change it at once |
| The member, in its endpoint update | One member could move about 40 links between others every 2 s, and make each node derive the mesh anew |
| A field of the description | Changes the genesis and join files, and existing members have none |
| **The governors, in one amendment** | Chosen. `lace amendment show` lists the links first |

The amendment holds the whole assignment with a serial, since amendments have no order. It is the first update of format 2. The price is that bundles carry it,
at about 12 bytes per member, and that auditors need a verifier of this release.

## The switch

The ring stays, and the other links keep their priorities, so the new mesh contains most of the old one. With the second distribution above, 377 of 3,000 links close
and 313 move to another pair of nodes. The links that stay carry the amendment and the traffic, so no node needs to accept two meshes.
`TestRegionsMoveTheLinksOfARunningNetwork` does that with 18 processes.
