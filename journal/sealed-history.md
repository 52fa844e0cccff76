# Merging and packing sealed history

## Problem

A block that was published alone took 398 bytes, or 796 GB for 2 billion, and a shorter publish interval makes more of them. The target
was 80, at most 64 at peak with ranges of 7 blocks, and a sparse catch-up as fast as a dense one.

## Each change by itself

Bytes per block for 300 creators with two tips per range. The second column is from `lacebench store generate --shape sparse`, the third from
`TestCompactedSegmentIsSmallAndKeepsBlocksAndTimes`, without the reference index.

| | Published alone | 7 blocks per range |
|---|---|---|
| Before | 395 | |
| A [manifest](segment-repair.md) in place of the journal | 266 | 70 |
| Ranges merged within 1 MiB, with each block's time | 134 | 53 |
| Pointers by position | 64 | Not applied |

A pack file reads as the merged log, so indexes, scans, the scrub, backup and repair do not know it. Its decoder finds the causal order
itself, which costs no bytes. Storing each target's hash once instead of deriving it needs no hashing, but gives 75 to 80 bytes (calculated).
Storing the wire format would save the sender's work, but not for a partly held group, and groups from a catch-up are not in that form.

## Catch-up

`lacebench store measure --cold=false`, 1.5 million blocks, both sides in one process, three alternating runs on a machine with a load
average above 90. Only the CPU time is comparable. The last two segments were not yet rewritten.

| Sender's store | CPU seconds | Bytes sent per block |
|---|---|---|
| Sparse, before | 3.56, 3.42, 3.18 | 47 |
| Sparse, as written | 3.67, 3.83, 3.55 | 47 |
| Sparse, packed | 5.25, 4.85, 4.85 | 47 |
| Dense | 1.37, 1.20, 1.23 | 35 |
| Sparse, before (second series) | 3.68, 3.55, 3.46 | 47 |
| Sparse, merged (second series) | 3.43, 3.60, 3.39 | 47 |

I expected packs to be faster, with a twelfth of the records to read. They are slower: the sender has to hash every block to restore
pointers that the builder then removes again. So a segment is merged at once, but packed only after two days, which keeps a day's
absence as fast as before for about 2 GB. **The sparse catch-up still takes nearly three times the CPU of the dense one.** The receiver
alone hashes and decodes two pointers per block.

Merged groups would have tripled the bytes sent, because the builder derived pointers only between stored ranges. It now splits a merged
group into runs in causal order, which also helps the second hop of a catch-up.

## Cost

Merging took 5 µs of CPU per original range. At peak that is nothing with 15 blocks per range, which are not rewritten, and about 0.04 core
with 7 (calculated). Each segment is then written twice. A busy node therefore [defers it](store-cpu.md#merging).

## Packing was removed

I had measured packing only for a catch-up, which reads each chunk once. A read of one block decodes and rehashes a whole chunk too. In
`old-history.json` the read p99 rose from the first release's 9 ms to 100, and the append p99 from 9 to 54. With packing switched off and nothing
else changed, they were 7 and 5 ms. Packing saved 70 bytes per block, and only of blocks that were published alone, so the target of 80 is withdrawn.

The decoder remains for the migration. A pack decodes to exactly its merged log, so the index, the manifest and cursors stay valid. Converting
at start was rejected: the start would take as long as the history and need the archive, and `lace check`, which writes nothing, needs the decoder anyway.
