# Zeros in the own chain's files

## The problem

The simulator and the tests only flipped bits, which a checksum always catches. Two files gave zeros a meaning:

- `keys.index` was sparse, so a zeroed sector or a short file read as "key unused". The damaged node applied a retry as a new
  block while its siblings applied it as a duplicate, and it signed a receipt. That is a fork from one bad sector.
- Zeroed content in `log` read as "erased by a later entry". A leader with such a record copied it to each replaced follower
  without a warning, until no disk had the payload.

## Unused slots

| Option | Result |
|---|---|
| Write and checksum the unused slots when a hash table is first used | Rejected by calculation: the table that takes the 45 millionth key has 8 GiB, and applying entries pauses while a checkpoint lags |
| The same lazily, per chunk, with a bitmap in the checkpoint | Rejected: hashing spreads one checkpoint's keys over all chunks, so nothing is deferred |
| Write the next table while the last quarter of the current one fills | Chosen. 1 KiB per key in that quarter, and the written length follows from the key count |

## One meaning for an entry

A checksum does not catch a sector that has reverted to an older valid state, so the meaning of an entry should not rest on the index at all.

| Option | Result |
|---|---|
| Sign only after a sibling reports the same head | Rejected by argument: a round trip and two packets for each entry, on the path of every append |
| The leader looks each key up and records the answer | Rejected: a third lookup per append on the busiest node |
| The proposing node records up to which block it found the key unused | Chosen. It had made that lookup already. Applying searches only later blocks, normally in memory, so it also saves a lookup |

With a reverted sector at the proposing node, a retry could still create a second block, on which all three nodes agreed. Comparing the nodes'
states would not have found that. So no index may have an older valid state that goes unnoticed:

| Index | Rule |
|---|---|
| Keys | No key is ever removed. The checkpoint counts the keys of each 4 KiB page, and every read compares: a byte per page, and about 2% of the CPU time at the highest rate |
| Summaries | The incomplete one moved into the checkpoint, so each slot is written once |
| Blocks | Only erasure changes a slot. Content that fails its checksum while the key table has its erasure means a reverted slot |

Each finding rebuilds the indexes. Two cases remain, and both make the node unavailable for that record or entry instead of wrong: the slot of a record that a barred
member erased, and a slot of `log.index` whose entry was replaced.

## Replicated content

The first idea was to verify at the sender. It fails for a record that is corrupt on every node, which would stop a replacement from ever
catching up. So the receiver marks each record that fails its checksum as missing, and an erasure or a repair clears the mark. The
marks are a bitmap in the checkpoint, because a node that copies a long log holds every erased record there for a while.

Reporting a mark at once gave false alarms: after a kill, replay meets the zeros before the entry that explains them. "Has applied an
entry of the current term" is not enough either, since a term can be months long. A read barrier is: whoever wrote the zeros had applied the
erasure before.

## Healing

The paced scrub finds 256 regions per 300 ms, so 20,000 damaged regions would take 23 s (calculated), and a content region is only found in the pass
after its item is repaired. Cutting the log at the first damage and copying it again would be as fast as a wipe, but discards
records that may be corrupt at the siblings. Instead the scrub runs unpaced from any repair until a whole pass needs none.
`TestLargeZeroedRegionHealsWithoutReads` zeroes half of a log of 20,000 records, and requires it intact within 3 simulated seconds.

## After a restore

Waiting for half of the peers convicted an honest member when the one peer with its last block was offline. Now two nodes of every
peer must report. One node is not enough, since it can be cut off from its siblings; three would let any one machine at any of 20 peers block the
restore. A plain restart keeps the rule of half, because there every peer would be a single point of failure for a routine event.

## The reserve

A threshold alone stops the node from filling the disk, but not another program, so the reserve is a file. Closing the links to peers
on low space was rejected: three nodes that reopen their storage then never get the reports that reads wait for. The node keeps its links and
drops other members' blocks. Appends stop only when two nodes lack space, so that one small disk does not stop the organization.
