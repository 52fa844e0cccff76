# The history in an object store

## Problem

At 45,000 blocks/s a 32 GiB disk is full after 3.3 hours, or after 19 with a second directory, whose indexes stay local. Each of the
three nodes stores everything, at 57 bytes per block. A replaced node verifies the whole graph again.

The three nodes hold the same blocks in different logs: other orders, other range boundaries and signatures, and, for a creator that has
forked, other main branches. So no node's files can stand in for another's, as they do in Kafka's tiered storage.

## Design

**Format** (`graph/archive`). A segment is a scan from the previous segment's heads, cut at 32 MiB. Any node can write the next one.
Ranges are merged within causally closed groups of 1 MiB. A stripe is 4 MiB of groups, laid out by branch in tiles of up to 16 KiB.
The manifest has the tiles' hashes, and a catalog of fan-out 64 has the manifests' hashes and head sequences. A checkpoint is the catalog's
root, about 55 bytes. Metadata is stored twice, because no neighbor can supply it.

**Commit** (`graph/maintenance`). The leader builds the segment as blocks arrive, uploads it, and offers it to one sibling. That reads
every byte back, checks hashes, signatures and closure, rebuilds the segment and compares the root, and requires its own store to hold the
heads. Up to three segments are on their way at once, so each sibling verifies one while the leader builds the next: one at a time took 4 s, and fell behind the tagged peak.
The leader then proposes `ItemArchive{previous, next}`, a compare-and-swap. Raft is the only fence: the store needs no conditional write.

**Floor** (`graph/blockstore/floor*.go`). A node's floor is the end of one archive segment whose whole past it holds. Its log, for every
reader, is *the archive up to the floor, followed by the local log less the blocks below the floor*. Both parts are in causal order. Local
segments that lie wholly below the floor are deleted. Before its floor passes a segment, each node reads it back and checks its hashes
([750](bugs/750-floor-passes-lost-objects.md)). `View` keeps its interface, so feeds, witnesses, catch-up, fork proofs and the indexes
needed about ten changed lines between them.

- A group below the floor has a position with segment number 0, which was unused. Its offset is serial * 64 + group.
- The local segments that overlap the floor are *shared*. A rising floor reorders them, which readers treat as they treat a merge: a scan
  there fails once and resumes from its frontier, and `GetStablePosition` falls back to 0. The floor never reaches the newest two segments.
- The archive numbers its own branches. A node stores which local branch holds each archived head, and derives *pieces* from that: runs that
  are on one branch on both sides. They translate lookups in one direction and scans in the other. Without forks there is one per creator.
- A view of an event loop reads only the cache. A miss returns `ErrArchiveUnavailable`, which the gate and the fork detector already
  retried for the second directory, and queues the read for one of 96 jobs. The simulator fails a run in which a loop makes a request.

**Old pointers.** Every honest chain soon depends on every other through tips, so a pointer that a node cannot check stalls all that it shows.

- The gate checks one pointer at a time. Once it blocks on the archive, it keeps 48 reads open for that creator's later pointers. That is also the
  creator's share of the 96 jobs. A pack's pointers are read together.
- If a read fails or takes 400 ms, the node asks a neighbor for the blocks from the target up to a head that it has pinned in `graph/heads/`, and
  hashes them. It pins the heads of every 2^k-th segment, up to 8,192 files: every segment for 6 billion blocks, a walk of 110 KB.
- A neighbor's catch-up below the floor has four jobs of its own. With the single job of a one-core node, a store that hangs would have stopped
  the siblings' fetches for 13 s at a time.
- After a timeout the store's client fails all requests for a second, and then lets one through. Without the pause each request of a
  sequential loop became the trial, and took 5 s.
- Every member [paces its tips and references](old-pointers.md) behind such pointers. The table of options below has the first decision.

**Skipping.** An empty node, or one far behind, asks each sibling for a committed segment that the sibling holds, 768 MiB before the archive's end.
If the archive up to there has every local block, the node [reads those segments back](bugs/840-skip-discards-last-copy.md) unless it has just started empty, leaves a request file, opens its storage again, and builds its graph from that segment's
state, with the archive's branches. The same code restarts a store whose log was cut inside the shared segments. Skipping to the very end would
send every pointer to a block of the last minutes, thousands per second, to the store.

**Reading ahead**, for applications and indexes only, since a neighbor must not multiply its requests. Each page of a list starts a new scan, so
stripes are cached. Three of eight misses in one stripe read it whole, which serves reference queries and the rebuild of the decision states. A miss
at a tile's first block reads the branch's later tiles of that segment. Every scan reads two stripes at a time after its first.

**Repair.** A lost copy of metadata is written again from the other. Lost tiles go through the local log's `Repair`: the manifest has each
branch's last hash and signature, and neighbors supply ranges with any boundaries. The result is a new upload with the same blocks, which
replaces the segment by copying the catalog's path. Nothing that was ever proposed is overwritten or deleted, so old backups stay readable.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How readers see old blocks | A floor at an *archive* boundary | A floor at a local boundary needs archived ranges cut where no signature exists. Replacing local segments by archived ones changes main branches under a running node. Rebuilding a deleted segment on demand keeps 45 KB of local metadata per segment, 80 GB a year |
| Archive format | Its own | The block store's files would reuse the most code, but a search probes one index per step: 12 requests in sequence at 2 billion blocks, against 3 |
| Layout | Stripes of 4 MiB | By creator across the segment, as in the prototype, a scan needs all 32 MiB before its first group, in memory or in a disk cache. A stripe costs a single creator's scan 8 requests per segment instead of 1 |
| Names | A random ID per upload | Content hashes and the cluster ID: a restored organization can rebuild the same bytes, lose a race, and delete the old history's object |
| Garbage | The writer deletes what it never proposed | Listing and comparing with the catalog. A crash or an election between upload and commit now leaks one segment, a few per year among 1.8 million |
| Cutting | By size only | Every ten minutes gives a quiet network 52,000 tiny segments a year, and a full scan two requests for each. The graph is no backup: peers have it |
| Who proposes | The leader, after a verdict | The sibling. Then the writer cannot know whether its upload may still commit |
| A refused upload | Built again under a new ID | Stored again: a slow sibling's verdict could then cover bytes that were overwritten |
| A flood of old pointers | Pace the tips, only at nodes with a floor | A quota at admission is the complete defense, but only if every member enforces it. It would refuse appends in networks without any archive, so it belongs in the roster, and its burst must be tens, not the design's 1,024, which take 7 s. Passing the delay on to blocks that point to the flood lets one member without an archive end everyone's witnessing for hours. Trusting peers that hold the block lets them make the own chain invalid |
| Scrub | One random segment every ten minutes, and whatever a read meets | A pass cannot be promised for a history without a bound |

## Measurements

One run each, on four shared cores, with SeaweedFS behind 100 ms. [experiments/archive](experiments/archive) has the script and workloads.

| What | How | Result |
|---|---|---|
| Size | `one-organization`, 45,000 blocks/s of 300 creators, 29.4 million blocks | 45.4 bytes per block, with both copies of the metadata |
| Size with shorter ranges | `BenchmarkSegment`: 12, 3 and 1 blocks per range | 46, 68 and 125 bytes |
| CPU | 50 s profiles of that workload | Leader 0.013 core. Verification 0.028, summed over the siblings, which alternate |
| The store hangs for 600 s | That workload for 760 s, window 512 MiB | Visibility p99 142 ms, maximum 455; 248 MiB. The log grew to 1.7 GiB, and shrank by 10 MB/s afterwards |
| History of 11 windows | `small-window.json`, window 128 MiB | `graph/` at most 115 MiB; memory 367 MiB. The reference index, in `api/`, had 39 MiB more |
| Restart, at 22 million blocks | The same run | Graph recovered 1.3 s after the node's start message, of which 1.0 s passed until it knew the leader |
| Replacement, at 23 million | The same run | Own log 2.3 s, skip 0.8 s, graph recovered and current after 23 s; readiness was not timed. The fetch stalled for 8 s in all, probably because a window this small makes the sibling read the archive |
| Old pointers | The same run, before tips were paced | 100/s from all creators: p99 245 ms. 30/s from one: 150 ms. 300/s from one for 10 s: **10 s for all blocks**, since simulated members point to it at once |
| A flood of 1,000/s for 10 s | `old-pointers.json`: the blocks of two real organizations | p99 944 ms without paced tips, 165 ms with them |
| `lace check` | 29.4 million archived blocks | 11 s and 28 s of CPU, beyond the local files' |

These runs precede the read-back of bug 750. With it, 180 s with a window of 128 MiB had at most 117 MiB in `graph/`, and a p99 of 118 ms.
A lookup without any cache takes 0.39 ms of CPU. Nothing ran on Amazon, on separate machines, or beyond 34 million blocks.

### With the [index](archived-index.md) in the archive

One run each, on four cores, with one-core nodes under the peak load. The store was a minimal S3 server over files, with 100 ms per request, since SeaweedFS took too much of the fourth core.
The generated histories have full ranges, of 34 bytes per block.

| What | How | Result |
|---|---|---|
| Drain | `replacement-500.json`, with the faults 90 s earlier | 530 segments at 0.97 s each, a million blocks/s. Visibility p99 156 ms meanwhile; 485 MiB. Then 2.9 GiB local, in a window of 3 |
| Restart at 520 million blocks | The same run, 1 s after a kill, from the start message until ready | 0.53, 0.90, 0.94 s |
| Replacement there | The same run | **62, 64, 44 s**, of which the own log 4 to 10. The drain had not ended, so the nodes fetched 55 to 75 million blocks instead of 24, and the three overlapped |
| At 20 million | `replacement-20.json` | Restart 0.59, 0.81, 0.68 s. Replacement 11.0, 9.7, 16.4 s, of which the own log 1.0 to 1.5; too short for a skip |
| CPU with a tag in every block | 50 s profiles of `flood.json` | 0.044 core at the leader and 0.043 to 0.049 at each sibling, with the read-back and the transfers |
| Replacement in a small window | Tagged, 256 MiB, 8 million blocks | 9.5 s. It was 56 s while the siblings served it from their archive, and a pack's pointers were read 64 at a time |
| Upgrade | The fourth release moves 20 million blocks to a second directory; rolling upgrade, then finalization | Empty 25 s later, p99 153 ms. `lace check` then read 24.5 million archived blocks and the local files in 19.5 s |

The restart's second had gone to the siblings' backoff, which is now 100 ms while a port is closed. The mover is gone. A restore still fills a second directory, since an old backup can exceed the local disk.

### With SeaweedFS, on VMs of eight cores

`experiments/archive/measure`, one run each unless stated. The first five rows precede the last two fixes below.

| Workload | Result |
|---|---|
| `tagged`, window 256 MiB | 3.1 GB archived. At most 212 MiB local with the index, 395 MiB of memory, p99 183 ms |
| `untagged` | 46.2 bytes per block. Leader 0.016 core, siblings 0.019. `lace check` read 21 million archived and 6 million local blocks in 30 s, with 130 s of CPU |
| `outage` | p99 210 ms, 280 MiB. The log grew to 1.9 GiB |
| `replacement-500` | Restart 0.89, 0.88, 0.82 s. Replacement 19.5, 22.5, 22.6 s, with 100 MB of own log after 5.3 to 6.3 s. Drain p99 171 ms, 484 MiB |
| `replacement-20`, two runs | Replacement 15.2 to 20.7 s, with the own log after 0.7 to 1.8 s. Restart 0.85 to 2.65 s |
| The same on the final code, four cores of a faster machine | Replacement 9.7, 9.1, 13.3 s. Restart 0.61, 0.75, 0.58 s |
| On the VMs with 88,000 more own records, three runs | Restart 0.63 to 1.05 s. Replacement 16.1, 19.6, 22.3; 16.9, 19.2, 23.3; **22.0, 44.2, 35.9** s, with the own log after 3.6 to 5.6 s, and 10 to 11 in the two slow ones, whose cause I do not know. A generated own log is not finalized, so these nodes did not archive; they would not have skipped either |
| `new-member`, on 16 shared cores | Both peers read their archives. First receipt 0.3 s. 105 million blocks in 77 s. Its graph reached 2 GiB in a window of 512 MiB, since it archived only 0.7 million blocks/s meanwhile. A serving peer's p99 was **1.2 s**. The audit was cut short |

A replacement fetches the last 768 MiB at either size, and the own log's transfer shares its core. The earlier 44 to 64 s had nothing to do with decisions, of which that workload has none: the drain had not ended.

| Found on the way | Effect |
|---|---|
| The first pack after a skip overlaps the floor once per creator, and those 300 reads ran in sequence | A stall of 10.7 s, whenever the floor lay in live traffic. They are now joined |
| An empty node read back the segments that it fetched while it read back | About 4 s. Within 30 s of a start without blocks it reads nothing back |
| No subscription replays the own chain, and its repair waited for the packs' inflow to decay | 4 of 14 restarts took 1.26 to 1.77 s. Now 1 of 14 takes 1.08, and the others 0.59 to 0.86 |
| [A flood of old pointers led to packs](old-pointers.md#packs-undid-it) | |

### Restarts and replacements again

`replacement-20` now has an own log as large as that of `replacement-500`, and archives. On VMs its twelve replacements took 15.8 to 21.4 s, and three at 530 million blocks 17.4 to 18.7 s. The 44 s did not recur, and their logs are lost. In that run the own log took twice as long too,
which suggests the host; the digests now have its steal time.

Two of those twelve restarts took 1.05 and 1.23 s, of which 0.43 and 0.57 s passed before the storage was open. In a profile, a third of a restart's CPU time replays the unsealed segment, mostly to hash it. The ring keeps only the last third of those hashes, so the
others now come from the journal: `BenchmarkOpenWithAFullSegment` went from 232, 213, 213 ms to 126, 166, 136. The rest is spread: the own log's replay 10%, the missed second's packs 15%, the roster 5%, key tables 4%.

Even so, two of nine restarts at `a745c116` took 1.04 and 1.14 s, while the host withheld 0.5 to 1.1 of eight cores. Those at 530 million blocks were 30% faster on a quieter VM, so the history's size is not what decides.

`replacement-500` fills 24 GB of free disk after 595 s, which fails its visibility limit. I lowered the window in vain. The nodes probably share the generated files with the simulated members, so that only the new blocks count, 2.6 MB/s four times over. It needs about 3 GB more.

| Rejected | Why |
|---|---|
| Fetching 512 MiB instead of 768 after a skip | The same blocks can take more bytes at another node, so pointers that nobody paces would go to the store |
| Not writing the unsealed segment again | A failed fsync leaves pages that Linux serves but never writes |

**A new member** fetches twice as fast as it archives. Its packs wait while the log exceeds the window *and* the rest of the backlog exceeds the free space. Pacing at the window alone would halve every long catch-up
that fits the disk, and would hold a restarted node for as long as the log drains after an outage. With 105 million blocks and 8 GiB for all three nodes it took 102 s, and at most 1,276 MiB each (one run, simulated peers).

**Left:** A peer that serves one from its archive gives it all of its core.

## Traps

- A restore can bring back an older checkpoint than the floor's, and continue it differently. A floor therefore has its own checkpoint,
  and moves to another archive only once that includes it.
- A restore can drop blocks that the archive has. No leader could then continue it. After 30 minutes the leader continues the last segment
  whose heads it holds. The same rule writes a lost bucket again. The cache can hide that loss from a running leader, so it also continues
  before any segment above its floor whose metadata the scrub has found lost for 30 minutes.
- A restore removes own blocks that no peer has pointed to, but cannot remove those below the floor. That takes a whole window of blocks
  without any peer's tip, and then two restores. So a nearly full disk keeps 1 GiB.
- An archived range can start on the local main branch and end on a local fork, and no signature need exist at the fork point.
  `Group.Branches` names the branch of the last block, so two ranges of one branch need not be consecutive; the pack builder assumed so.
- The reference index has the order of the log as it was. A cursor may take a position from it only above the shared segments.
- The head of a quiet creator lies below the floor for good. Locating it made witness searches, and the opening of the index, depend on
  the store. `IsStoredBefore` answers from memory.
- Following a repair must not locate heads through the old, damaged archive. It starts at the floor's own serial.
- SeaweedFS names sockets in `/tmp` after its ports. Two servers in different network namespaces disturb each other, which is the probable cause of the failures that I blamed on tmpfs.
- A new SeaweedFS answers its first write at once and delays the second by up to 15 s, which looks like an outage.
