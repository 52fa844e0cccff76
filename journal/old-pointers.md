# A flood of pointers to old blocks

## Problem

A node checks each pointer to an archived block with a request. Only nodes with a floor [paced their tips](archive.md), so a member with more local history, or any application's reference, pointed to
a flood at once. Every chain soon depended on it: 10 s for all blocks, and 28 s in `flood.json` with simulated members that did not pace.

## Decision

Every member follows one rule (`quota.OldPointerPacer`), whatever it stores. A pointer is old if 16 segments follow its target. Each creator's old pointers are released at 160 per second, a
member's whole peak rate, and a block that points to a held one is held as long. Tips stay behind the release. A reference waits up to 0.5 s, and is otherwise `unavailable`, which clients retry.
Nothing is refused at admission, and a flooder's own appends succeed.

| Rejected | Why |
|---|---|
| Pacing the admission | All nodes then run at exactly the flood's release rate, and one that restarts never catches up. Catch-ups need a waiver, which an accomplice gets too |
| Letting the reference pass after a timeout | With 10% references, every chain names the flooder within 20 s |
| Trusting a sibling's check | Every node verifies a block itself |

## Traps

- **A catch-up looks like a flood.** A day of permitted pointers arrives in seconds, and would hold everyone for 15 hours. So the pacer's clock jumps to the median of the active members' release
  times. That also ends the holds when most members run the previous release.
- **Siblings check a flood at different speeds.** The slower one counted as stale, refused its watches and lost its readiness. A report now names the held creators, which count toward no staleness.
  A survey, which declares blocks lost, still needs all.
- **The gate examined all pending pointers after each read**, for 0.13 core. Reports of concurrent reads are now joined.
- The simulated members and the store shared one core, which the store's 1,800 requests per second saturated. That run's 834 ms were mostly before the nodes' links.

## Measurements

`flood.json`: the tagged peak with 10% references, a window of 256 MiB, 100 ms per request, and 1,000 old pointers per second for 7 s. One run, whose content audit was cut short.
The other members' visibility p99 was 143 ms before the flood and 301 ms in the 30 s from its start. All 40,212 appends were acknowledged, the slowest after 26 s.

### Packs undid it

With SeaweedFS, the same workload then had a p99 of 606 ms on the code above, and 564 to 4,208 ms in six runs once slow nodes [tailed](tailing.md) a sibling. The flooder's pending ranges counted as a stall, so each node fetched packs. A pack's pointers are
read together, with the gaps between them: up to 100 MB/s per node. That made ticks late, the nodes tailed each other, and every member's blocks waited in packs behind the flood's pointers.

Now ranges that are pending and wait for the archive are no stall, and a node with such ranges does not start to tail. The p99 was 134 and 149 ms in two runs on four shared cores, where the same code without these rules had 3,008. I did not measure the two rules apart.
Pending ranges still expire after 5 s, and such a fetch follows. **A flood of 45 s therefore has a p99 of 10.6 s** (one run; the store shared a core with `lacebench`, and took up to 1.3 s per request during those fetches). Nodes began to tail after 40 s.

### A wait for the archive delays only its dependents

| Part | Rule |
|---|---|
| Gate | Ranges that wait for the archive, directly or through another creator, do not expire |
| Routing | After 0.5 s their creator gets a limit, as for a spent quota. It rises by 1 MiB once less than 512 KiB are pending. Pending blocks count as held, so the flood is neither a gap nor a backlog |
| Packs | Outside a catch-up, or beside a known flood, a pack reads nothing from the archive. Its ranges that need it, and their dependents, go to the gate, and the rest is stored at once. That includes a tailing node's packs |
| Forks | The gate takes none, so the fetch [waits](bugs/1021-archive-miss-ends-fetch.md) |
| Fallback | Once a third of the creators have waited for 2 s, the archive delays everybody. For 10 s the node behaves as before: a pack's joined reads are several times faster than the gate's |

`flood.json` now floods for 45 s. The other members' p99 from its start was **224 ms** instead of 10.6 s (one run on four shared cores, with 0.48 core per node). The nodes checked 270 to 330 pointers per second, and two tailed for 2 s each. I measured the rules only together.
On VMs it was 127 and 160 ms. Those runs still fail their `duplicate_count`, since 7 and 13 of 59,683 appends referenced a held block of the flooder and stayed `unavailable`: 45,000 pointers take 281 s to release.
At `a745c116` it was 220 ms and **1,093 ms**. `lacebench` rejects the second run, whose simulated members fell behind at its start. Its nodes needed 0.8 core instead of 0.55, had a p99 of 372 ms before the flood, and tailed in turn.
The reads take about 0.2 core, so a node without that to spare is still late. Its reads do not back off.
In a flood of 80 s, a restart took 2.3 s, and the nodes were current as soon as a partition of 3 s ended.

| Rejected | Why |
|---|---|
| Only limiting the fetch, as first designed | Each slice is still read in one piece, 100 MB for 1,000 scattered targets, and a sibling's or a tailing fetch has no limits |
| Passing every pack's waiting ranges to the gate | In a catch-up nearly all blocks depend on some old pointer, and would overflow it |
| A larger gate | Any bound ends in the same fetch |
| Limits from the pacer's holds | A catch-up looks like a flood there |

I first designed for a merged range of a whole flood, which would commit only at its end while tips point into it. That cannot happen: a range has at most 64 KiB.

## What is left

A node that restarts takes its siblings' holds from the first report of each. My first version did so for a minute, in which three idle nodes prolonged each other's holds by the age of their clocks. A file would miss the last seconds before a crash, and the stored ranges of a long flood take too long to read again.
Only a restart of all three forgets them: the own chain can then point to the flood, and is late at the nodes that read an archive. The limit is per creator, so about five
flooders saturate a node.
