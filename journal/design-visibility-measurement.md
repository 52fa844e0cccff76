# Measure visibility from sampled blocks and frontier deltas

## Problem

The headline figure is the time from a scheduled append until the last of 900 nodes exposes the block. Observing each
block at each node would produce 40 million events/s (calculated), more work than the product itself does.

## Options

- **An event per block and node.** Rejected for that cost.
- **Timestamps in blocks.** Rejected: time is private, and the measurement would change the format.
- **Percentiles over all (block, node) pairs.** Rejected: they hide the slowest node, which is the one that the
  requirement is about.

## Decision

One observer per machine reads coalesced frontier deltas from the public API. One block in 1,000 is sampled, by a seeded
hash unknown to the product. A block's latency is the maximum over nodes, and infinite if a node never reports it.

Clocks of different machines were tens of milliseconds apart (prototype), so offsets are probed before and after a run
and the error bound is published. A sample cannot establish a maximum, so the 10 s bound is checked separately from
frontier hashes.
