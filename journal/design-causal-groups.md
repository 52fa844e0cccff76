# Commit causally closed groups of ranges

## Problem

A node may expose a block only after all its predecessors, and only under a signature that covers it. Blocks cannot
depend on each other in a cycle, but ranges can: after merging, a range of A may point into a range of B that points
back into the same range of A. Neither can be committed first, and neither can be cut where it has no signature.

## Options

Model: 300 runs in which neighbors deliver the same chains with different range boundaries.

| Rule | Runs that stalled (model) |
|---|---|
| Hold ranges in a bounded pending set until they close | 176 |
| The same, with a size limit on groups and a fallback to packs | 0 |

An unbounded pending set was ruled out, since one dishonest creator could fill it with blocks whose predecessors
do not exist.

## Decision

The gate commits the smallest closed set of ranges atomically; in live traffic that is almost always one range. A
group's size is limited by a genesis setting, so any group that one node commits fits at every other node. When a
range does not close within that size or a timeout, the node asks its sender for packs. A pack has its own buffer and
closes against the store alone, so a full pending set cannot block it.

The pending set is a cache: entries may be evicted, and they never count as held.
