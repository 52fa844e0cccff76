# A slow node tails a sibling

## Problem

On [495 VMs](slow-nodes-on-495-machines.md), 99% of the nodes had a block within 330 ms at p99, and the last after 1,200. That node's VM lost 260 to 570 ms per second
to its host, and needs 620: 300 in the node, 60 in the load generator and 260 for its packets.

## Method

[slowvm.go](experiments/tailing/slowvm.go) stops one node for 10 to 100 ms at a time, and takes 120 µs per TCP segment and 40 ms per second from its core.
