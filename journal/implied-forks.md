# Frontiers and cursors beside many forks

## Problem

A frontier listed every fork head, so each catch-up, cursor and checkpoint grew with the forks. Beyond 4,096 heads a cursor fell back
on a position in one process's log, and after a rolling restart it repeated 49,999 blocks.

## Options

| Option | Why not, or result |
|---|---|
| List all heads, shortened to 8 bytes | Exact, but 8 MB for a million |
| A position in each of the three logs | Needs the issuing node to translate it |
| A bound in hash order, and a sketch of late arrivals | Fails at the second wave of forks |
| Deliver a fork just before the block that points to it | Bounds every cursor, but replaces the log's order in all readers |
| Record only the first pointer to each fork | Enough for a catch-up. A sibling has another first pointer, so a cursor would repeat |
| **Record all pointers to forked creators** | Chosen |

A scan visits only the branches that the frontier reaches through blocks that are not held, and then lowers that set by the other
pointers. Pointers from before a creator's first fork are not recorded, since that would cost every honest block; a cursor that needs
them reads that part of the log once.

Forks that nothing points to cannot be implied. There a cursor holds a position, the checksum of the record before it, which survives a
restart, and a digest of the forks once all are passed, which any sibling can compare. A node that matches neither refuses.

## What failed

- With a filter on creators, the first version omitted a block: it was implied through a fork of an unselected creator, which the reader
  had not ordered. Readers now pass all forked creators if they select one.
- Moving the reference index to pages made a page with only passed entries return an unchanged cursor for ever. The cursor now carries
  the index's ordinal as a hint.

`BenchmarkFrontierAndScanBesideForks` takes 4.6 µs without forks and 1.9 µs beside a million imported ones (one run each, on a busy
machine). Memory and start-up [still grow](store-cpu.md#not-solved) with the branches, and a scan still visits every fork that nothing points to.
