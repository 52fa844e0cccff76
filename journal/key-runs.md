# Idempotency keys in sorted runs

## Problem

Keys never expire, and each new one must be shown to be absent. They were in hash tables that grow fourfold. Beyond 2.8 million keys a table had no filter in memory,
and a checkpoint rewrote a page of 4 KiB for each key. At 20,000 appends/s a core has 10 µs to spare per append, so the rate held for [three minutes](large-records.md).

## Options

| Option | Verdict |
|---|---|
| Tables that double, filled to three quarters | Built earlier, and now deleted. It saves disk space, and adds tables to probe |
| Filters for all tables | The random writes remain, and memory grows with the history |
| Small tables that are written once and never merged | The filters to consult grow linearly: 5,000 at a billion keys |
| Fingerprints of 8 bytes, verified in the log | Applying an entry would depend on old parts of the log, which can be damaged |
| The graph's `refindex` | It has its own goroutines, and the own chain must run in the simulator |
| **Sorted runs with Bloom filters, merged four at a time** | Chosen |

A checkpoint writes its keys as one run, and moves each merge on by four keys per new key. So no step is long, an idle or full node merges nothing, and there is no
background job to stop. A merge keeps no state on disk: a restart begins it again. A run's name and checksums derive from its keys, so a file of another
history cannot pass for it, and a file that is never overwritten needs no census of stale sectors.

The first 16,384 keys stay in the hash tables, as do all keys before the upgrade is finalized. An upgraded chain keeps its tables, and pays one read for each without filters.

## Figures

`BenchmarkNewKey`, µs per unused key on one core, one run each. The new figures are from tmpfs, at a load average of 25.

| Stored keys | Lookup before | Now | Checkpoint before | Now |
|---|---|---|---|---|
| 1 million | 1.2 | 0.9 | 3 to 5 | 0.8 |
| 4 million | 9.6 | 1.2 | 9.4 | 0.9 |
| 16 million | 16.3 | 2.3 | 13.8 | 0.7 |
| 64 million | | 6.1 | | 0.7 |

The checkpoint is flat. The lookup is not quite: each run of over 4 million keys costs a read of 64 bytes, and there are up to four per factor of four. Their filters take
2 bytes per key of the page cache. A key takes 34 bytes of disk, and up to twice that during the largest merge, against 64 to 256.
