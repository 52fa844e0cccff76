# Whole nodes beside 2 billion blocks

## Problem

Only the store had been measured at 2 billion blocks. A run of whole nodes at 1 billion had timed out, and its cause was not recorded. Two things in a generated history grew with
its size: ranges of 15 blocks need 17 times the signatures, and the history had no reference index, so every node began by reading its
whole log. A node that has followed a history has that index, so the generator now writes it. A node that loses its index still reads the whole log, on a fifth of a core.

## Results

`internal/test/bench/historybench` at `0722ad2` on an idle 32-core VM: three rounds, a dense backlog of 13 million, four cores per node, 40 ms, a cold page cache. The history has 256 blocks
per signature and no references. The returning organization's own chain has 6.6 million records at the larger size.

| | 20 million | 2 billion |
|---|---|---|
| Catch-up of all three nodes | 2.73, 2.74, 2.79 s | 2.94, 2.80, 2.83 s |
| Sent | 456 MB | 456 to 457 MB |
| Read from disk by the sending organization | 635 to 637 MB | 639 MB |
| Read by the receiving organization | 22 to 24 MB | 160, 140, 111 MB |
| Peak memory during the catch-up | 333 to 406 MiB | 336 to 390 MiB |
| Restart after SIGKILL, until ready | 0.25 to 0.27 s | 0.27 to 0.31 s |
| Memory after the restart | 78 to 89 MiB | 111 to 124 MiB |
| GetBlock of a random old block, p99 | 3.4, 3.7, 3.2 ms | 4.3, 4.8, 4.5 ms |

The receivers read at a steady rate of about 20 MB/s each, before, during and after the catch-up. That matches the scrub of their own chain, which starts with the
process and is over at once on a short chain. With it, the total reads differ by 21, 18 and 14%.

The scrub now takes a sixteenth of its usual step while the node catches up. At `4297401`, on another idle VM, the receivers read 57, 39 and 40 MB at 20 million blocks and 113, 102 and 93 MB at
2 billion, so the totals differ by 9, 10 and 8%. The reference index now reads a few evicted segments back, which probably explains the rise at the smaller size; the remaining difference was not traced. A restart took 0.40 to 0.45 s,
since the reference index is now checked against the log before the node connects.

On the first VM with other jobs running, the read p99 was 4.3 to 5.7 ms at 600 million blocks. A read of one cached block takes 0.8 ms at p50.
Turning off the kernel's read-ahead for lookups made no measurable difference to the p99; it stayed because the read-ahead of this VM is 8 MiB.

## Bytes per block

The store takes 62.0 bytes per block of peak traffic, but that left out the reference index, at 7.6. It now takes 17 bytes per entry instead
of 76 at the sequences and ordinals of a 2-billion history; see [the reference index](reference-index.md). The sum is 63.7 (calculated). A real node under `lacebench relay`, whose sequences are shorter,
grew by 61.4 and 1.3 bytes per block over 140 s. The own chain's content is not included.
