# A CPU cost in the simulator, and what it says about catch-up

## Problem

Computation took no simulated time, so no test could show a long step, or a node that falls behind because of repeats.

## Model

`Node.SetCPUCost` charges counted work: signatures, frames, bytes received and read, and checks of the gate. Real CPU time
would make a seed irreproducible. The unit costs are estimates from the profiles of one-core VMs. The sequencer is still free.

## Experiments

A throwaway build scaled rates, windows and gaps to about a tenth: 30 organizations of degree 7, 4,500 blocks/s, and cost
factors of 12 to 24. *Split* separates 13 organizations for 15 s. *Return* isolates 3 for 20 s, beside a withholding peer.
Means of three seeds, still with the wait for siblings. Seeds differ by up to 3 s and more, so only large changes mean anything.

| One change | Split: last node, s | Copies | Return: last node, s | Copies |
|---|---|---|---|---|
| None | 7.7 | 1.29 | 6.1 | 1.24 |
| Half the live gap | 5.1 | 1.16 | 6.6 | 1.14 |
| Three times the live gap | 9.2 | 1.44 | 7.4 | 1.30 |
| Four times the first window | 5.6 | 1.18 | 7.8 | 1.24 |
| Packs of a quarter of the size | 7.1 | 1.28 | 6.4 | 1.23 |
| Siblings coordinate from an eighth of the lead | 6.9 | 1.28 | 6.6 | 1.23 |
| Sources ranked by lead | 7.9 | 1.27 | 7.5 | 1.24 |
| A backlog's progress checked after 1 s, not 3 | 7.2 | 1.28 | 5.9 | 1.24 |
| No penalty for lag | 7.6 | 1.29 | 6.0 | 1.23 |
| No penalty at all | 6.7 | 1.26 | 6.4 | 1.19 |
| No failover | 6.8 | 1.26 | 7.9 | 1.22 |
| No minimum suspension | 7.6 | 1.29 | 6.1 | 1.24 |
| No suspension for overdue gaps | 7.4 | 1.32 | 6.3 | 1.24 |
| Subscriptions at neighbors that are far ahead | 7.9 | 1.20 | 7.7 | 1.24 |
| No repair during a fetch | 7.5 | 1.27 | 6.0 | 1.23 |
| No repair while the creator's ranges arrive | 7.2 | 1.27 | 6.8 | 1.22 |

**A wrong guess:** that moving subscriptions delays a catch-up. Without penalties a fifth to two fifths fewer move, for no
clear gain. In the traces, the waste is replays that race with packs for the same blocks, and a busy source that is never replaced.

## Decision

No threshold changed. Half the live gap with four times the window is the best candidate: in a second series it took split
from 6.9 to 5.0 s and return from 7.7 to 6.2 s. But nodes were suspended 2.5 times as long in return, a 4 MiB window is 8 s
of a 500 kB/s link, and neither ran on VMs or at the ceiling. A dishonest source could keep a fetch open to prevent repairs.
The modes whose removal cost nothing here exist for slow links and slow machines, which these two scenarios lack.
