# Finding the blocks that reference a block

## Problem

Verdicts, exports, the `references` filter and evidence reports all ask which blocks reference a given one. The answer must
not take longer as history grows, and a node that ingests 45,000 blocks/s on one core has little CPU to spare.

## Options

| Option | Outcome |
|---|---|
| Scan the log from the proposal onward | No cost at ingest, but an audit of a day-old proposal reads 3.9 billion blocks (calculated). Rejected |
| Index in the gate, as blocks commit | Adds work and a second file to the path that visibility depends on. Rejected without a measurement |
| Follow the durable log into Pebble | Written first, never measured. It would have been the only Pebble database in the binary, and Pebble's logger must end the process on some write errors. An index that can be rebuilt should not be able to stop a node |
| **Follow the durable log into sorted files** | Fixed-size checksummed entries, merged eight at a time. Any damage means a rebuild from the log |

A query first indexes the rest of the log, so it is never stale. The background work runs in steps of 256 KiB and pauses four times as
long as it worked.

## Figures

`go test ./internal/graph/feed -bench IndexPeakLog` indexes 300 creators with a reference in every tenth block, on a busy shared VM:
440 and 478 ns per block in two runs, without merges. That is about 2% of a core at peak, and 7.6 bytes of disk per block.
Over half of the time goes to hashing each range again. An entry needs its source's hash only after a fork, so a scanner that
reported each range's branch would save that.

`lace verdicts` took 20 ms with 50,000 later blocks and 13 ms with 500,000, process start included.

## Packed pages

Entries of 76 bytes took a node to 69.6 bytes per block, past the goal of 64. Files now consist of 4 KiB pages of varints with one checksum each, and an entry
omits its source's hash unless the source is on a fork branch: 17 bytes per entry. A query reads the hash from the store instead. Which branch is the main one is local to a store, so
the checkpoint names each creator's last such source, and the index is rebuilt if the store disagrees. The cost of indexing did not change measurably: 160, 223 and 253 ns per
block against 171, 175 and 224 on a busy VM.

## Witnesses need no index

At peak a block enters every chain within seconds, so the witness count scans forward from the block and stops once all
members contain it. A member that is down prevents that stop. The scan therefore ends after 256 MiB and says so.
