# Repairing the block store by segment

## Problem

A node that lost one log of 24 MiB was not ready after 127 s on seven cores, at 2.6 GiB, while a wiped `graph/` took 0.5 s. Each lost
range was requested, matched against a sorted copy of all damage, and written with its own fsync. A sealed segment was worse: damage
was found one failed read at a time. Deleting a segment's three files discarded every later segment, and `lace check` did that too.

## Options

| Option | Result |
|---|---|
| Cut the log at the damage and catch up | One rule, but one flipped bit in the first segment refetches 2 billion blocks. Kept only as the last resort |
| Keep the journal, and batch its ranges | Restores byte for byte, but keeps 125 bytes per range for ever, and still fails if the journal is deleted with the log |
| Copy the neighbor's groups in its order | The order has to be verified anyway, and a block that only this node holds is lost although its record is intact |
| Derive a lost segment's bounds from the next one | Fails for two adjacent segments, and gives no signature at the bound |
| **A manifest per segment, and one rewrite** | Chosen |

The manifest has one hash and one signature per branch: 38 kB for 300 creators, against 17 MB of journal in a segment of one-block
ranges. The signature is needed because a neighbor's ranges need not end where this node's segment did. The repair orders the ranges
itself, by strongly connected components, so it needs no new message and trusts no order. It merges fetched ranges before it verifies
them; otherwise 130,000 signatures would take 3.6 s (calculated).

A log of 16 MiB with 378,516 blocks, deleted on a stopped node: ready after 0.9 s at 169 MiB, against 0.5 s after a wipe. With 6 MiB it
was 0.4 s against 0.3 s. Each ran once, on a machine too busy to write 24 MiB in two minutes.

A later run with 24 MiB and 563,040 blocks took 1.1 s against 0.5 s.

The independent check swapped the logs of two full segments, and neither was repaired: the search for the next intact record computed a
checksum of up to 16 MiB at each of 33 million offsets. The tests' segments were too small to show it, and the journal's search had the
same fault. Both now test a candidate's fields first, and the node recovers from that swap in 5 s.

## What it costs

- Offsets change, so every reader checks a rewrite counter. [Compaction](sealed-history.md) reuses that.
- A fetched block loses its exact stored time.
- The journal survived damage to both files unless it hit one range twice. Now a damaged manifest and a damaged log of one segment cut
  the log there. The manifest is a thousandth of the segment, and the scrub rewrites it. I first excluded that case from the test of eight
  flipped bits, which hid a regression. One flipped bit is now located from the manifest's checksum, and the exclusion is gone.

A first version reported a missing journal as a problem. A restored backup has none, which the released fixture showed.
