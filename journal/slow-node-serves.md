# A slow node stored blocks and served none

## Problem

On 495 VMs one node stored blocks at the network's rate while its frontier watch delivered nothing for 96 s.

## Cause

Reproduced with one node of three stopped for 95% of the time, in gaps of 40 to 400 ms, and the observer's errors logged. With the polled
barrier and with pushed heads alike, the watch ended after 2 s, and all 50 attempts of the next 37 s were refused.

1. A stream at a node that is not current ends after 1 s of silence, or 0.5 s without a second holder. That is intended: a sibling serves better.
2. A new frontier watch must first hold what a sibling held at the request, and a node that is known to lag gets 250 ms for that.

A node with a constant lag above 250 ms therefore never passes, however fast it stores. The freshness rule only selected the short timeout.

## Options

| Option | Why not |
|---|---|
| A first response without the barrier | It denies what a sibling has shown |
| Always wait while the node advances | A client with two healthy nodes waits out the lag, and then stays at the slow one |
| A `wait` field in the request | No existing client sets it |
| **Refuse early, but let a host that returns to the same stream wait while the node comes closer to the target** | Behind a proxy all clients are one host. A proxy that checks readiness sends none here |

The barrier still fails after 3 s without progress. Unary calls keep their short timeouts. In the reproduction the node, which at that share falls ever
further behind, was refused three times instead of 50, and served once it had reached its target after 22 s.
