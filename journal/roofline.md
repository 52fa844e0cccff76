# The distance to a bare relay

## Problem

A relay that only verifies, gates and fsyncs took 0.13 core at 45,000 blocks/s on 495 one-core VMs, where the product took 0.24.
Its visibility p99 at the median node was 136 ms against 184.

Kernel and user samples of one organization at `92605c6`, in CPU ms per second, mean of its three nodes: signatures and hashes 97,
block store 44, transport 30, Go runtime 21, replica 13, HTTP/2 11, reference index 10, Raft log 8. Besides signatures, no function
took over 14.

## Latency

`steady-165.json` on 495 VMs at `7109a1f`, one run each. The content audit was cut short, so the runs are formally invalid.

| Variant | p99 at last node / last organization / median node, ms | Acknowledgement p99 | Cores, p50 / p99 |
|---|---|---|---|
| Bare relay | 2,558 / 2,383 / 136 | 7 | 0.13 / 0.21 |
| Product | 1,093 / 275 / 184 | 33 | 0.24 / 0.43 |
| A leader yields from a delay of 5 ms, not 20 | 919 / 276 / 165 | 35 | 0.26 / 0.37 |
| Own ranges go to peers in a tick's first phase | 1,433 / 401 / 205 | 47 | 0.25 / 0.38 |
| The replica's thread at nice 5, with a 20 ms slice | 397 / 311 / 165 | 26 | 0.25 / 0.42 |

The last node follows whichever VM stalls: one had timers 0.7 s late in the second and third rows. Single runs do not establish
these gains. The earlier yield was kept. The lower priority was not, because clients or pack verification could then starve sync,
which was not tested.

## Wrong guesses about CPU time

In those four runs each organization used each of two options twice, so VMs cancel out.

| Option | CPU time, with standard error | Kept |
|---|---|---|
| Profile-guided compilation | -0.3% ± 0.2 | No |
| Transparent huge pages | -2.1% ± 0.4, for 5% more memory | No |

`GOMAXPROCS=1` took 0.249 core on 24 VMs, between the baseline's 0.239 and 0.255.
