# Choose the signature unit, the verifier and the intervals

## Problem

A one-core node must carry 45,000 blocks/s on half a core and at 64 bytes per block. Four settings trade those against latency.

## Options

`lacebench relay --duration 8s` at commit 70aa4c2, on a dedicated 32-core AMD EPYC VM. Up to four runs shared one disk. Median
(worst) of three runs. Exposure is the time through one organization, without network delay.

| Setting | Leader's cores | Exposure p50 | Exposure p99 | Bytes per block |
|---|---|---|---|---|
| **ZIP-215, flush 10 ms, publish 100 ms** | 0.42 (0.42) | 23 ms | 35 ms (36) | 55 |
| `crypto/ed25519`'s rule | 0.58 (0.61) | 28 ms | 46 ms (53) | 55 |
| Flush 5 ms | 0.48 (0.49) | 14 ms | 23 ms (24) | 55 |
| Flush 20 ms | 0.38 (0.40) | 44 ms | 65 ms (68) | 54 |
| Publish 50 ms | 0.54 (0.55) | 26 ms | 43 ms (53) | 67 |
| One signature per block, either rule | Fails | | Over 10 s | |

- **Signatures.** At commit 3b320cf, one per block took 0.46 core at 10,000 blocks/s, and 0.68 core and 168 bytes per block at
  20,000 (two runs each). That extrapolates to 1.2 cores at the peak. Ranges stay.
- **Verifier.** Batch verification saves 0.16 core, without which the CPU limit is missed.
- **Flush.** 5 ms saves 12 ms per organization but leaves almost no CPU margin. 20 ms adds 30 ms to save 0.04 core.
- **Publish.** 50 ms halves the wait at the creator, which this benchmark does not time, and misses both limits.

## The ceiling

150,000 blocks/s took 0.77 core, and 300,000 failed in all three runs. A profile showed 39% of the leader's time in checks of
references. The hash ring held a fixed 262,144 hashes, under 1 s at that load, so most references read and hashed a whole range.

The ring now keeps 6 s, in 8 to 80 MiB. In two runs on a busy machine, 300,000 blocks/s then took 0.60 and 0.80 core and 200 MiB,
with an exposure p99 of 150 and 89 ms. On a VM whose host withheld a quarter of the CPU time, it missed the 10 s in all three runs.
450,000 failed in every run. [ceiling.md](ceiling.md) continues from there.
