# The cost of each call

## Problem

Only some calls had been timed, none through the CLI, and none beside a growing history.

## Method

`feature-timing -mode features` ([source](experiments/feature-timing/features.go)) against a devnet of three organizations, on eight cores shared with other
work. Each figure is the median of five calls and includes the client's decoding. The CLI adds 13 to 20 ms to any call, for its start and the TLS handshake.

With 100,000 and then 1,000,000 own records, reading, exporting and listing the verdicts, references and witnesses of the oldest block took under 3 ms both times.
Three calls did depend on what is stored. The last two have since got indexes, and the search by time now takes 2 to 8 ms at both sizes:

| Call | Measured | Cause |
|---|---|---|
| The newest record by kind | 2.5 ms, then 4.5 ms | One summary is read per 1,024 own blocks |
| The newest record by time | 21 ms, then 54 ms | The same, and probably every record of that second, since slots keep only seconds |
| The access log of one ID | 30 ms after the other trials | It scans all segments that have not been archived |

## Changes

Times in ms, in three alternating runs.

| Change | Measured | Before | After |
|---|---|---|---|
| `encoding/json` encodes the blocks of a page, instead of `protojson` | Encoding 1,000 blocks (`BenchmarkPageJSON`, not alternated) | 7.5, 7.3, 7.2 | 1.6, 1.6, 1.9 |
| | `ListBlocks` of 10,000 in JSON | 224, 209, 217 | 180, 102, 92 |
| | `WatchBlocks` of 100,000 in JSON | 1,135, 1,155, 1,080 | 1,268, 1,016, 1,015 |
| An export writes one disclosure per line, without indenting it | 10,000 payloads of 1 KiB over gRPC | 503, 379, 360 | 239, 211, 227 |

The watch did not gain, probably because the client's `protojson` decoding runs beside the node's encoding and takes longer. The page encoder repeats the fields
of `Block`; a test builds its input from the descriptor and compares the text with `protojson`'s, so a forgotten field fails it.

The devnet had every member online, which hid one cost. A witness search ended only when all members were witnesses, so one offline member made it read
to the end of the log or to its limit of 256 MiB. It now stops when no remaining member has a later block. In the test it read 3.3 MB before and under 256 KiB after.
A member that keeps publishing without witnessing still costs the whole scan.

## Decisions

Adding the decision calls to the driver showed the worst gap: a list of all decisions, a watch without a cursor and a start without a checkpoint
decoded every own block to find those with tags. A flag in each block's slot and one pseudo-kind in each summary's Bloom filter now skip the others, at no
cost in space. A separate index of tagged sequences would also skip the slots, but is one more file to check and rebuild. Single runs on a busy machine, in ms:

| 1,000 decisions | Before | After |
|---|---|---|
| `ListDecisions` among about 450,000 own records | 3,548 to 3,714 | 244 to 315 |
| `WatchDecisions` through the first 100,000 | 840 to 1,022 | 107 to 133 |

Both now take about 0.1 ms per decision, also with 10,000 of them among a million records.
