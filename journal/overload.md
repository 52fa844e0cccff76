# Overload

The problem: after a burst, a partition or on a saturated link, nodes fell further behind instead of recovering.
Three workloads show it on one machine: `busy-member.json` (half a core per node, a sixfold burst), `slow-member.json`
(4 Mbit/s per node) and `lagging-leader.json`. One line of routing state per node and second showed the causes.
Figures are single runs on eight cores of a shared VM, with `--running 0,1` and `--running 14,15`, unless stated.

## What went wrong

| Observation | Cause |
|---|---|
| Saturated siblings received 1.5 copies of each block | Each advertised its processing delay, which varied by 100 ms from second to second. All 299 subscriptions moved to another sibling every second or two |
| A quarter of a saturated core went to the reference index and compaction | The decision tracker indexed the whole log every second, whatever the load |
| Two siblings stayed 400,000 blocks behind the third for 25 s after the burst | The pack window followed the arrival rate. A busy source delivers slowly, so the window shrank, and smaller packs made it slower still |
| Acknowledgements took 12 s, and 32 s on the slow link | One node ran ahead and exposed blocks. An append that references one waits until a second node holds it |
| On the slow link all three nodes fetched from outside, beside their subscriptions | Lag was measured by advertisements, which queued behind the ranges |

## Changes, in order

| Change | `busy-member`: longest acknowledgement, catch-up after the burst | `slow-member`: longest acknowledgement |
|---|---|---|
| Before | 12.5 s, 10.7 s | 32.2 s |
| Queueing delay from the sender's clock suspends subscriptions and sizes the window; the advertised delay is capped; indexing and compaction yield; a node waits for two lagging siblings | 1.1 s, 0.7 s | 5.1 s |
| Siblings report each other's delay, so a node notices that its own uplink is full; subscriptions resume only after 3 s without a queue | | 4.4 s |
| The wait for siblings is checked before each pack; siblings resume only after the node that fetches | | 2.3 s |
| Smaller packs and a shorter lead on congested links | | 2.1 s |
| No repairs while a queue forms; the lead follows the sibling's rate | | 1.0 s |

The four parts of the first change were not measured separately. In that run of `busy-member` the busiest organization
never suspended its subscriptions, so its gain there comes from the cap and from the background work.

Whole workloads on a quiet 32-core VM, at the end of that series:

| Workload | Result |
|---|---|
| `busy-member` | Passed two runs of two: catch-up 3.9 and 4.5 s after the partition, 1.8 and 0.5 s after the burst; at most 1.13 copies per node |
| `slow-member` | 3.1 s and failing before the last change. With it, no failovers while a queue forms, and the leadership kept in place: 0.6 to 1.3 s in six runs. On eight overloaded cores it still failed, with 6.6 s |
| `lagging-leader` | Passed four runs of four: visibility at most 0.24 s |
| `returning-creator` | Passes: 5.0 s, and 39 s at 50 Mbit/s; at most 1.03 copies per node |
| `relay`, 20 s from a cold start | 600,000 blocks/s at 0.6 core, exposure p99 171 ms. At 900,000 the lag grows by about 0.25 s per second. A burst of 1.5 million for 4 s is absorbed within 4 s more |

## Wrong guesses

- **A queue means overload.** `returning-creator.json` then took 22 s to expose a live block: the backlog's own packs
  filled the 50 Mbit/s link, subscriptions were suspended, and new blocks waited behind five million old ones in log
  order. One creator's backlog now suspends nothing else.
- **A queue is the link's.** On small VMs, saturated nodes read late and took that for congestion. The short lead that
  they then kept over their siblings made them wait, and waiting renewed the state: one organization stayed 12 to 28 s
  behind for a minute, with idle cores. A saturated node now ignores its links' delays, and only a queue renews the state.
- **A fixed timeout can end the wait for siblings.** With 0.35 core per node it expired once, and the node then ran two
  million blocks ahead: acknowledgements took 20 s. Waiting for as long as a sibling closes the gap gave 5.7 s, in a run
  whose simulated members were short of CPU time too.
- **A lead can be bounded in time alone.** A whole window of packs commits in an instant, so it is all "recent", and
  then takes seconds to cross the slow link to the sibling.
- **Any sibling that is ahead is a good source.** The next node of the chain leads by a few own blocks. A fetch from it
  waited at the end of its log for over a second, while the previous node's packs piled up.

## On 900 VMs

`uneven-300`, with the release on the same VMs; [that release's figures](second-release-figures.md#the-whole-consortium) have the table. The steady phase
and the burst improved by 2.6 to 29 times. **The end of the partition did not**: 28 s against 17, although a rehearsal with four real
organizations took 3.3 s. Simulated members have no CPU limit, so they hid it.

- The 25 returning organizations brought only about 50,000 blocks, and the median node outside them was level again after 10 s.
- 272 nodes in 157 organizations became stale, for 5.4 s at the median and 23 s at most. In 33 organizations all three did.
  A stale node ends `WatchFrontier`, so its true lag is unknown. Appends of up to 17 s show that some lag was real.
- The slowest node logged no stall, so it kept advancing. Its siblings' links timed out several at a time, and leadership moved 582
  times in 25 s. The median VM's longest timer delay in the run was 488 ms, against 200 with the release.
- Unconfirmed guess: live ranges that point to the returning blocks suspend subscriptions almost everywhere at once. Every node then
  builds and verifies packs beside its relaying, which saturates the core and starves the VM's packet tunnel. The next step is a
  profile of that period, and a fetch of the missing creators alone while subscriptions continue.

## What remains

- On 4 Mbit/s the leader's link carries Raft to two followers and the packs to one: about 4,000 of the 5,000 blocks/s.
  The slow organization falls 6 to 12 s behind, while its own appends stay prompt. Nothing makes a follower the node
  that fetches.
- Above the ceiling, references reach past the hash ring. At 900,000 blocks/s, rehashing their targets took 22% of the
  leader's core, more than hashing the new blocks.
