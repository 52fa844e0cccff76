# Store headers in an append-only log, with an index entry per range

## Problem

Each node writes 45,000 headers/s and keeps 2 billion. Memory and start-up time must not depend on that history.

## Options

| Store | CPU per 210-byte write (prototype) | At peak (calculated) |
|---|---|---|
| Pebble, a key per block, 6 million keys | 5.3-6.6 µs | 0.24-0.30 core |
| Append to a file | 0.9 µs | 0.04 core |

An append with fdatasync took 0.6-1.7 ms at p50 and 2-5 ms at p99 (prototype), so fsyncs have to be shared.

## Decision

Groups are appended to a segmented, checksummed log. Headers never change, so compaction would buy nothing. Since
groups are causally closed, reading the log in order yields a causal order, which serves both catch-up and client
feeds. The index maps (creator, sequence) to an offset with one Pebble key per range, and its tail can be rebuilt from
the log.

The log is fsynced every 10 ms. Peers receive a range before that fsync, so no hop waits for a disk; clients see it
afterwards, so a restart never retracts a block.
