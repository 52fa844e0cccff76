# Point to a few tips, in a shuffled round-robin order

## Problem

A blocklace block conventionally points to every tip that its creator has seen. With 299 other creators that is 9.6 kB
per block and 430 MB/s at peak (calculated). The pointers exist so that each block soon lies in the ancestry of every
member's chain, so the question is how few suffice and which to choose.

## Options

Model: 300 creators, each publishing 10 ranges/s with two tip pointers per range.

| Order of selection | Time until a block is in every creator's ancestry (model) |
|---|---|
| Oldest unreferenced tip first | 15 s. All members choose the same tips, so their pointers are redundant |
| Newest tip first | Some creators were starved |
| Round robin, shuffled by each member, skipping creators with nothing new | 1.6 s at p99 |

## Decision

Shuffled round robin, two tips in the first block after each publication. A header holds at most 64 pointers,
including the application's explicit references.

A second failure appeared in the model. A fast member ingested another's backlog of 13 million blocks and pointed to
its head, so slower members could not expose the fast member's new blocks until they had the backlog too: a 32 s
stall (model). Tips are therefore taken only below a cursor in the local log that advances at no more than twice the
peak rate.

The antichain rule of the blocklace paper (no predecessor may precede another) is omitted. It needs reachability
queries, and it conflicts with a mandatory pointer to the creator's previous block.
