# The baseline

Commit `f66e98d` is the first version in which every part worked together. Later measurements compare against it.

| Run | Result |
|---|---|
| `lace demo`, after the build (two commits earlier) | 1.2 s |
| `smoke.json` (about the same commit) | Passed; visibility p99 152 ms |
| `peak-30.json` on a 32-core VM, three runs | Failed each time. Visibility p99 336, 287, 282 ms; acknowledgement p99 56, 28, 27 ms; 21 to 24 cores busy |
| 33 organizations on 99 one-core VMs, 4,950 blocks/s | Visibility p50 165 ms, p99 264 ms; acknowledgement p99 53 ms; 0.24 core and 59 MiB on the median node; 1.006 copies and at most 66 bytes per block |

The baseline was not run at full size. It also had bugs that could fork a restored organization's chain; [the simulator](simulator.md) found them.
