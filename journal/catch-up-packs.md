# Derive pointer hashes within a pack

## Problem

A returning organization must take 13 million blocks in 10 s. In the sparse backlog each block is its own range with two tips, so
the sender handles 13 million records, and 86 of a block's 121 bytes on the wire are pointers.

Unless stated otherwise, figures come from `storebench` on an idle 32-core AMD EPYC VM: 13 million blocks, one builder, three
verifiers and one writer on 8 cores, no network, warm page cache, median (range) of three alternating runs.

## Roofline

Calculated from prototype unit costs: 0.087 µs per 64-byte SHA-256 block, 18 µs per signature in a batch, and 2 GB/s for reading
and writing files. Both sides together:

| Backlog | Hashing | Signatures | File I/O | Floor | Measured CPU, one core | Rate, 8 cores |
|---|---|---|---|---|---|---|
| Dense | 2.3 s | 74,000: 1.3 s | 1.1 GB: 0.6 s | 4.2 s | 5.1 s (5.0-5.4) | 7.5 million/s |
| Deep | 2.3 s | 52,000: 0.9 s | 1.1 GB: 0.6 s | 3.8 s | not measured; 5.4 s on 8 cores | 7.6 million/s |
| Sparse | 3.4 s | 121,000: 2.2 s | 5.1 GB: 2.6 s | 8.2 s | 16.1 s (15.4-16.3) | 2.1 million/s |

Dense and deep are within 1.5 times the floor. Sparse pays as much again for parsing 13 million records and 26 million pointers,
spread thinly over many functions. Its limit is the single builder, at 0.48 µs per block. The work on the replica's loop is small:
`Pack.Close` takes 0.03 s for the whole backlog, and `Append` with its write 0.9 s.

## Literal or derived pointers

| Backlog | Pointers | Sent | Time | CPU |
|---|---|---|---|---|
| Sparse | literal | 1,568 MB | 6.0 s (5.6-6.0) | 16.9 s (15.8-17.0) |
| | **derived** | 617 MB | 6.3 s (6.2-6.6) | 17.6 s (17.5-18.6) |
| Sparse, cold cache | literal | 1,568 MB | 6.2 s (6.0-6.7) | 17.0 s (16.5-17.9) |
| | **derived** | 617 MB | 7.3 s (6.9-7.5) | 19.8 s (18.6-20.1) |
| Dense | literal | 512 MB | 1.8 s (1.7-1.8) | 5.6 s (5.6-5.8) |
| | **derived** | 455 MB | 1.7 s (1.7-2.0) | 5.9 s (5.8-6.5) |
| Deep | literal | 508 MB | 1.6 s (1.5-1.7) | 5.1 s (4.9-5.3) |
| | **derived** | 512 MB | 1.7 s (1.6-1.8) | 5.4 s (5.4-5.7) |

Without a network, deriving is slower: by 5% warm and 17% cold on the sparse backlog. It was kept because literal pointers need
1.25 Gbit/s between two organizations to meet 10 s, and derived ones 0.5 Gbit/s; below about 2 Gbit/s it is the faster of the two
(calculated). A pack with literal pointers only is still valid.

The first sketch kept merged ranges on the wire, which makes the receiver search for an order in which to hash them. Sending the
stored ranges as extensions in log order gives that order for free. The expected CPU gain did not appear: the receiver no longer
compares 26 million hashes, mostly cache misses, but it parses varints instead. A node that received the blocks by catch-up holds
them in merged groups, and passes them on to its siblings with literal pointers.

## Other changes

These were measured on the same VM while other jobs used it.

| Change | Sparse result | Kept |
|---|---|---|
| Radix sort of a segment's selected records, and resetting the scanner's group in place | Builder 8.8 s (8.5-9.0) to 6.4 s (5.9-6.6) | Yes |
| Packs of 1 MB instead of 4 MiB | Verifiers 11 s to 20 s, since each pack needs a signature per creator | No |
| One read for adjacent index rows | Cold builder 9.3 s to 9.9 s; the kernel's read-ahead already covers it | No |
| Explicit read-ahead of the log | Cold builder 9.4 s to 8.8 s, but the untouched writer gained more in the same runs | No |
| A direct-mapped cache before the builder's creator map, and parsing pointers without their hash | Best run 10% faster, ranges overlap | No |

## With real nodes

`lacebench run workloads/catch-up-sparse.json` first failed, at 11.2 s, and the builder was the wrong suspect: it was busy 60% of
the time. The receiver had two verifiers on four cores, and each waited for the loop's commit and write before it got its next
pack. With three verifiers, started before the commits, the slowest node went from 9.4 s (8.6-12.0) to 7.9 s (7.7-8.5) on the idle
VM. The price is the p99 of acknowledgements during catch-up: 19 ms (17-27) instead of 13 ms (10-17), against a limit of 50.

[A later entry](catch-up-pipeline.md) has the concurrent builder, and the relaying that replaced literal pointers between siblings.

## The generator

It signs and stores 13 million one-block ranges in 23 s on 32 cores, a dense or deep backlog in 3-4 s, and 2 billion blocks at 256
per signature in 251 s.
