# Regions and packet loss

## Measuring

The link proxy of `lacebench` ends each TCP connection, so no node had ever met a lost packet or a congestion window there. The kernel
has no netem, and a namespace per node would need 900 of them. `proxy.Router` takes one namespace and one TUN device instead. Each link
has two addresses on it, and the router swaps them, as a NAT does, before it drops, delays and reinjects a packet. The nodes listen on
loopback addresses as before.

With simulated members only the last link of a path is real, so those runs understate the effect of loss.

## Congestion control

`experiments/congestion-control` sends a primary link's 150 kB/s in frames every 10 ms. Delay beyond the path's, in ms; four connections
per cell, for 40 s:

| Round trip | Loss | CUBIC p99 | p99.9 | BBR p99 | p99.9 |
|---|---|---|---|---|---|
| 40 | 0 | **2** | **4** | 12 | 95 |
| 40 | 0.1% | **12** | 52 | 32 | 63 |
| 40 | 1% | 152 | 338 | **57** | 85 |
| 200 | 0 | **4** | **6** | 165 | 332 |
| 200 | 0.1% | 995 | 1,091 | **211** | 333 |
| 200 | 1% | 20,962 | 22,236 | **284** | 384 |

The plan was to request BBR on every mesh socket. But it cuts its window to four packets for 200 ms every 10 s, and a block crosses
300 links on its way to the last organization, of which about six are in that state at any time. CUBIC in turn cannot carry the load
through loss. So **a link uses CUBIC, and BBR from when it has both retransmitted and left data unsent, until a minute passes without a
retransmission.** That costs one `getsockopt` per link and second.

One organization 200 ms from all its peers, under the full load, with a partition of 5 s:

| Loss | | Visibility p99 before it, ms | Catch-up, s |
|---|---|---|---|
| 0.1% | CUBIC | 334 | 6.7 |
| | BBR | 330 | 4.9 |
| | Switching | 343 | 5.5 |
| 1% | CUBIC | Never converges | Never |
| | BBR, four runs | 370 to 464 | 5.2 to 5.8 |
| | Switching, four runs | 395 to 438 | 5.6, 5.8, 6.7 and 14.5 |

The run of 14.5 s is unexplained. A reopened link starts with CUBIC, and takes up to a second to switch.

## Six regions

`six-regions.json` with one real organization in a region of 40, and a publication every 40 ms. Visibility p99 and maximum in ms, two runs
each, and one with switching. The best path to it has a p99 of 136, and a direct link 133.

| Loss | CUBIC | BBR | Switching |
|---|---|---|---|
| 0 | 249 / 305, 249 / 301 | 251 / 583, 251 / 513 | 225 / 276 |
| 0.1% | 252 / 557, 224 / 443 | 259 / 573, 255 / 565 | 244 / 585 |
| 1% | 311 / 711, 350 / 685 | 412 / 861, 313 / 665 | 320 / 615 |

Differences under 30 ms come from the tick interval, which followed the shared machine's load. CUBIC survives 1% here only because
some peers are near, and failover moves creators off a stalled link.

In the smallest region, with the product's own intervals and one run each, the best path has a p99 of 165 and a direct link 133:

| Loss | Visibility p99 | Beyond the best path, p99 |
|---|---|---|
| 0 | 253 | **123** (the target is 100) |
| 0.1% | 384 | 276 |
| 1% | 485 | 362 |

What lies beyond the best path is the wait for the publication and for each relay's tick, as in one region; it was 109 to 162 ms in the other runs without loss.
With 20 random peers the best path is within 3 to 32 ms of a direct link, so peers chosen by region could gain little. They, a second entry and datagrams were not
built. All six regions at once need 22 cores, and were not run.

That conclusion was wrong: see [regional-peers](regional-peers.md) and [hedged-subscriptions](hedged-subscriptions.md).

## Where the time goes, with all six regions

An idle 32-core VM. With 24 real organizations and one entry, the mean ms on the path to the last node were, beside 117 of link delay: acknowledgement 5, publication 4, waiting for
reads 9, verifying and sending 4, causal gate 0.4, fsync 7, and second holder 4. So routes and the gate cost almost nothing. **The 123 ms came from speed 1**: on four shared cores, the
publication took up to 80 ms and each tick 20. With six real organizations, the simulated members' one replica had also limited the rate to 4,500 ranges/s, and its tick had added to each
path. Both are corrected in `lacebench`, so most of the gain without loss is one of measurement.

| Visibility p99, and beyond the best path, in ms | No loss | 0.1% | 1% |
|---|---|---|---|
| `regions-24`, failover | 211, 79 | 354, 230; 378, 249 | |
| Hedges | 197, 73 | 349, 226 | 426, 295 |
| **Hedges and two entries** | | 201, 68 | 288, 167 |
| `six-regions`, hedges | 220, 84 | 328, 210 | |
| The same, with regional peers | 196, 66 | 200, 71 | |
| **Hedges and two entries**, three runs | 207 to 214, 67 to 78 | 226 to 232 | |

The other rows are single runs, at 0.5 to 0.7 of the duration. No run had 300 real organizations with loss.
