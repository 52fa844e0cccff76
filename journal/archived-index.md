# The reference and tag index in the archive

## Problem

With a tag in every block the local index grew by 24 bytes per block, 93 GB a day, outside the window. A replaced node rebuilt it from the whole archive.

## Design

**In the archive** (`graph/archive/index*.go`, `search.go`). The index is only a filter: it maps a 43-bit fingerprint of a key to tiles, and the tiles supply the matches.
Each segment has a run whose values are its tiles. A run of level k covers 8^k segments, its values are those segments, and it has 8^k shards by fingerprint. Every upload
stores one shard of each level, at a serial that a formula gives. So a merge has no schedule, no state and no commit of its own, the sibling's rebuild of the segment verifies it, and no step
grows with the history. A shard that is not yet written, omitted or damaged is replaced by the eight below it, and a damaged run of level 0 by all of its segment's tiles.
Damage is repaired like that of tiles. The fingerprint is a universal hash under the ID of the first upload, so no member can aim at one shard.

**Locally** (`refindex/trim.go`). The oldest file is read beside the rising floor, and deleted once every source in it is archived. Merges stop at a sixteenth of the window, and
the files count toward it. An index that ends below the floor starts again there. A query from before the first local entry searches the archive first, and can repeat a match.

**The hot path.** Each foreign proposal searches the whole index, since a verdict can overtake it. In the archive that is about 70 requests per key, and would stop decisions in an outage.
But a tag binds the proposal's hash, so no verdict is in the proposal's causal past. `FindStart` walks back through the tips until it meets a block of the member above the floor,
about 150 ranges, and caches that per pair of members.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Entries | Fingerprint and tile, about 6 bytes a level | The local pages, 17 to 23 bytes: three levels pass 50 bytes per block, and a repeated tag fills one shard without bound |
| Merges | One shard per upload | Runs of 64 segments, as designed: a merge of 4,096 is 20 GB, with a protocol of its own |
| When a file may go | By reading it | A saved position trusts that the log's segment numbers have not changed. Saved heads are 13 KB per file in each checkpoint |
| Verdicts before the floor | The causal past | A local filter has no bound. "The proposal is recent" is wrong for a withheld one, and states must not depend on order |

## Measurements

| What | How | Result |
|---|---|---|
| Size, CPU | `BenchmarkSegment`, level 0 only, one run | 46.8 bytes per block with 10% references, 87 with a tag each. Leader 209 and 439 ns per block, second node 560 and 903 |
| An absent key | 1,190 segments, no cache | At most 100 requests, which a test asserts |
| Window | Tagged peak for 260 s, window 256 MiB, two runs | Graph and index at most 213 MiB in samples 20 s apart, for a history of 1.2 GB |
| Decisions | `decision-peak` for 135 s, window 128 MiB, one run | p99 336 ms before the floor rose, and 349 after. `FindStart` takes 0.014 core, and no request |

## The rebuild of the decision states

I had not planned for it, and it decides a replacement. 5,500 decisions (9,000 in the first row), 100 ms per request, one run each:

| Attempt | Result |
|---|---|
| `FindStart` for each archived proposal | Not ready after 58 s: one tile after another |
| The same walks, 32 at once | Not ready after 38 s, and 10,800 requests: a walk spreads over many stripes |
| Only along the proposer's chain, 64 at once | The same, with 7,600 |
| `Coverage`: one pass over two of every 16 segments gives the bound for all pairs of members | 34 s |
| With the verdicts' tiles read together, and parts of 4,096 rows | 9 s |

That is 600 decisions/s, against 3,500 from a local log, and a member that never answered still costs a full search. So a replaced node [copies the states](state-copy.md), and this path serves a restore.

## The leader's CPU time with tags

The goal is 0.03 core. Profiles of the tagged peak, with everything that the archive causes; one run each, with segments of 16 MiB before and 32 after:

| Cores | Before | After |
|---|---|---|
| Building a segment and its index | 0.030 | 0.0225 |
| Merging, signing and sending | 0.008 | 0.003 |
| What every node does: reading back, raising the floor, trimming the local index | 0.012 | 0.012 |
| In all | 0.05 | **0.037** |

`BenchmarkSegment` went from 478 to 332 ns per block. I measured the changes only together; their shares of the earlier profile were: the hash of the content for the request's signature over http 0.003, growing buffers 0.003,
two of three passes over the bodies 0.003, sorting entries by value 0.002, AES 0.002, and the postings' insertion sort 0.0015. Without tags the total is 0.016. Each further level of the index adds about 0.003 (estimated), so 2 billion blocks cost 0.04 to 0.045.

| What would reach the goal | Why not |
|---|---|
| The leader trusts its followers' read-back, 0.006 | It weakens the guard of [750](bugs/750-floor-passes-lost-objects.md) |
| One buffer for all segments, 0.002 | An upload that has timed out can still be reading it |
| A follower writes, and the other verifies | The leader would fall to 0.012, and the writer use 0.037 of its 0.08. I expected it to halve the drain. Built, below |

### A follower writes

The leader names one follower at each heartbeat, and commits what that proposes (`maintenance/archive_assignment.go`). The other follower verifies. This moves the work and saves none.

| Cores with tags, on a VM; one profile of 200 s | Leader | Writer | Verifier |
|---|---|---|---|
| Limit | 0.03 | 0.08 | 0.08 |
| Measured | 0.012 | 0.042 | 0.074 |
| Again at `a745c116`, while the host withheld 0.6 of eight cores | 0.012 | 0.049 | **0.093** |

- A follower answers only while it is not overloaded and has no problem with the archive. Without both answers the leader writes, for at least two minutes. So every lasting problem ends at the leader, whose timers of 30 minutes then run.
  My first design rotated the writer whenever no commit came. In an outage that would have restarted those timers for ever.
- The leader still verifies beside a busy follower, so a drain is as fast as before, and after a refusal, so one follower with a wrong setting cannot refuse every segment.
- So the miss has moved to the verifier, and each further level of the index adds about 0.003. Not built: if the leader verified every fifth segment, the second run would have had 0.028 and 0.077.
