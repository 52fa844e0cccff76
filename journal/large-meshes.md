# The rate of ranges in a large mesh

## Problem

`members-3000.json` had a visibility p99 of 467 to 870 ms against its 400, after 343 to 518 in earlier code. Nearly all of that is the publish interval,
which is 780 ms at the base rate of 3,750 ranges/s. The limit takes about 7,500. [speed](speed.md) named three suspects, and had established none.

## Causes

A log of each node's inputs and results, twice per second, showed four.

1. **Speed 1 sustained itself.** The speed fell while the processing delay exceeded 8 ms. That delay includes a tick's own work, and at speed 1 a tick of 22 ms works
   for 7 of them with 3,000 members. The first second, with 3,000 credentials, raised the delay to 30 ms. It then approached 8 from above for 15 to 25 s, with the
   loop a third busy. Any slightly more expensive code crossed that line, which made it look like a regression of one change.
2. **A raised rate took 2.3 to 3.2 s to spread**, and a lowered one 1.1. The old value circulates until it has crossed 12 links, and each link took a
   maintenance and an advertisement. So the mesh ran at the lowest rate that any node had named in the last three seconds.
3. **The control overshot**, with a period of about 6 s, since it corrected step by step across that dead time. The p99 is that of the troughs.
4. **Building the signature tables** took a tenth of the loop for 5 s, just as the rate should rise. Afterwards each key without a table scanned all 571 for an idle one: 1.3% of the node.

## Design

- The tolerated delay is a twelfth of the publish interval, and the tolerated loop share grows with its square root beyond 200 ms. A node should not add 300 ms to every block to spare itself 3.
- A node names the rate that its load predicts: the mesh's recent rate, divided by the load that it caused. Ticks keep their step-by-step control, but where the rate sets the
  interval, they get ahead of it only below a load of 0.7.
- A changed rate travels with the ticks' frames: 0.6 s up and 0.15 s down, in simulated time with five organizations.
- A quiet creator holds a block for the interval less one tick, instead of three quarters of it. By calculation, that saves up to 14% of the ranges.
- Each 170 tables slow the building of further ones, and a key tries 16 tables for an idle one.

## Each step

Visibility p99 in ms, with the ranges per second and the busiest node's cores. One run each, unless there are two figures. "Shared" is one organization and the
simulated members on four cores of a busy machine, with the CPU's load ignored. The others are the whole workloads on an idle 32-core VM, a fresh one for each row.

| Step, with all above it | 3,000, shared | `members-3000` | `members-1000` |
|---|---|---|---|
| Before | 875 (4,200) | | |
| Tolerances that follow the interval, and a smoothed loop share | 472 (7,300) | | |
| The longer hold | 464 (6,900) | 395, 401 (8,900, 7,900; 0.76, 0.80) | 207 (7,600; 0.81); on tmpfs 172 |
| The predicted rate, with a loop share of 0.37 | | 459 (6,700; 0.82), on a host that withheld 0.2 core | 267 (6,700; 0.75) |
| Rates with the ticks, slower tables, ticks below 0.7, a loop share of 0.4 | | **345** (8,100; 0.78) | **162** (10,100; 0.76) |
| Not taken: two Ps instead of four on two cores | | 327 (8,800; 0.70) | 150 (10,400; 0.73) |

Two Ps added 0.3 and 1 ms to the acknowledgement's p99, which is as near to its limit as the CPU time is, and a catch-up [needs the spare ones](catch-up-pipeline.md).

## Figures

`6e6ad131`, alone on an idle 32-core VM. **Each workload passed two runs of three.** The visibility held in all.

| | Visibility p99, ms | Acknowledgement p99, ms (20) | Busiest node, cores (0.8) |
|---|---|---|---|
| `members-1000` (200) | 193, 159, 160 | 16.6, 16.0, 15.2 | **Just over 0.80** while the host withheld 0.1 core; 0.78, 0.77 |
| `members-3000` (400) | 339, 339, 341 | **20.4**, 16.6, 19.3 | 0.78 in each |
| 2,000 members, a Zipf exponent of 0.5, and 45,000, then 15,000, then 60,000 blocks/s; one run | 321, after 419 with the longer hold alone | 14.2 | 0.68 |

## What an append waits for

With 1,000 members the acknowledgement takes 8 ms at the median. The node's part is 5.7 ms on average, of which 5.5 are the commit: a round trip of 2.8 ms through the link proxy,
two fsyncs of 0.7 ms, and a round that is under way. The queue, the references, the agreement and the signature together take 0.25 ms, so the graph's load does not delay it. The rest is the client,
which holds a batch for about 5 ms at 1,000 appends/s. The earlier p99 of 20 to 37 ms came from a second workload on the same cores and disk.

## Passes over all members

With 4,096 members of which 30 publish, these ran ten or more times per second.

| Pass | Now |
|---|---|
| Refilling the quotas, and looking for unsaved balances | A charge refills its own account. Members far ahead of their rate are visited every time, and the others in turns, 3,200 per second |
| Selecting parents | Only creators whose routes have changed, or are held down |
| Counting a standby link's subscriptions, at each poll | A counter |
| Looking for a sibling's long chain | Only beside queues or suspended subscriptions |
| The check for a stall, which compares all routes while nothing arrives | Less often in proportion, beyond 800 members |

The last step, with the counter and the check, took that node from 0.115 to 0.099 core in one profile each. One pass over all routes per second remains, at 0.005 core, and one for the status.

## Wrong guesses

- That the hold of quiet creators had caused it. It lowers the interval.
- **That damping alone would help.** The predicted rate was steady, but needed 15 s to rise. Only then did the log show that all nodes named a higher rate for seconds before the mesh took it.
- That a rule for slow nodes would not concern healthy ones. The first second made two healthy nodes [tail](tailing.md) a sibling for 14 s, because tailing 3,000 creators takes more than the 6 ms at which it ended.

## What stands in the way

- **The margins are thin.** The leader's loop takes 0.4 core and its 1,000 appends/s 0.2 more than a follower, so a host that withholds 0.1 of its 32 cores fails the CPU time. With 3,000 members, the acknowledgement's p99 varies from 17 to 20.4 ms on a quiet host, for no known reason.
- Signatures are 0.15 core at 7,000 ranges/s. Tables of 4 bits for all 3,000 keys would save about 0.03 by calculation, for 75 MiB more. Verifying once per organization would save 0.1, but a node would trust its siblings.
- **One slow node still keeps the whole mesh at the base rate**, and among 9,000 real nodes there will always be one. [slow-minorities](slow-minorities.md) has since changed that, and the margins.
