# Reconcile with a frontier of chain heads

## Problem

Two nodes must find the blocks that one lacks. The cost may grow neither with a history of 2 billion blocks nor, in
round trips, with the depth of a gap of 13 million.

## Options

Figures are calculated, from each method's published parameters.

| Method | Why not |
|---|---|
| Follow missing hashes backwards | One round trip per level: 7.5 days for a chain of 13 million at 50 ms |
| Bloom filter of blocks added since the last sync | At 10 bits per block, a first contact sends 2.5 GB |
| Rateless invertible Bloom lookup table | About 65 bytes per missing block, twice the block itself, and the encoder covers all of history |
| Minisketch | Decoding is quadratic in the difference |
| Range fingerprints (negentropy) | About four round trips, and a second index over all blocks |
| Sequence numbers alone, as in Scuttlebutt | A fork of equal length looks like a duplicate |

## Decision

An honest creator's blocks form a chain, so one (sequence, hash) pair per creator describes any history in about 12 kB.
The requester sends that frontier; the server locates the missing ranges by index and streams them in log order, which
is a causal order. That takes one round trip. Each pack of the stream commits by itself, so an interrupted transfer
resumes at any peer, and merging each creator's ranges within a pack keeps the signature count low.

A hash that differs at the same sequence is a fork, and the two signed ranges prove it. The rest of a forked chain is
not reconciled; see [design-equivocation.md](design-equivocation.md).

Two things follow. A block ID is `creator:sequence:hash`, which locates the block and avoids a hash index of 64 GB or
more (calculated). And a frontier is also a client's cursor: unlike a log offset, it means the same on all three nodes.
