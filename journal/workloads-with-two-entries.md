# The workloads with two entries

Two entries became the default without these workloads having run. Each ran once, on an idle 32-core VM unless stated, between `00d1c0ae` and `5ef880f7`. None needed a fix
that the second entry caused, except [a line that suddenly fills](full-line.md). Limits are in parentheses.

| Workload | Result | Measured |
|---|---|---|
| `split-165 --running 0,1,95-98` | Passed | Catch-up 2.7 s (6), longest acknowledgement 0.19 s (1.5), 125 bytes per block (164) |
| `return-165 --running 0,1,55,56,110,159` | Passed | Catch-up 1.9 s (6), longest acknowledgement 0.08 s (1), 113 bytes per block (164) |
| `catch-up-dense`, `-deep`, `-sparse` | Passed | 3.1, 2.7 and 5.0 s (10); acknowledgement p99 14, 9 and 17 ms (50) |
| `peak-30` | **Failed**, as it did with one entry | Acknowledgement p99 21.3 ms (20), visibility p99 189 (300). The host withheld 0.6 core |
| `forks` | Passed; **failed** while the host withheld 8.7 cores | Visibility p99 162 ms, and 752 (400); proof in 0.14 and 0.45 s (1.5) |
| `coalition` | Passed | Honest visibility p99 337 ms, and 433 at `6e6ad131` (500) |
| `node-faults`, `erasure`, `returning-creator`, side by side | Passed | Longest acknowledgement 0.47 s (2); erasure p99 48 ms (50); catch-up 6.8 s (10) and 36 s (60) |
| `mixed-faults`, `slow-member`, side by side | Passed | Longest acknowledgement 0.36 and 1.14 s (2) |
| `leader-faults`, once alone and three side by side | Passed | Longest acknowledgement 185 to 207 ms after a kill, and 324 to 347 after a pause or partition (400) |
| `six-regions`, `six-regions-loss` | Passed | Visibility p99 215 ms, 78 beyond the best path (100); 216 with 0.1% loss (500) |
| `lagging-leader`, `link-faults`, `power-faults`, `decision-faults`, `rolling-upgrade`, on four cores | Passed | |

`withholding`, `busy-member`, `read-overload` and `regions-24` did not run, and `old-history` only on four cores. There, `erasure`, `returning-creator`, `mixed-faults` and it miss their limits on time. The split and the return had six real organizations beside simulated members, and
bytes per block would fail the limits from before the second entry.

## The failover after a kill

It takes 185 to 207 ms, of which about 60 pass before the kernel [has torn down AIO](append-costs.md) and closes the sockets. Only the last thread to exit does that teardown. So a thread
without descriptors (`close_range` with `CLOSE_RANGE_UNSHARE`), at `SCHED_IDLE`, was meant to exit last, after the others had closed the sockets. A pipe of such a process still closed
40 to 77 ms after `SIGKILL`, against 20 to 92 without the thread and 0.9 without AIO, in 12 to 24 kills each. We did not find out why, and left it.
