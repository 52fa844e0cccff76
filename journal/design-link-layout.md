# Spread an organization's peer links over its three nodes

## Problem

An organization has 20 peers and three one-core nodes, each of which must hold every block. The assignment of links to
nodes decides packets, CPU and latency.

## Options

All figures come from a **model** of 900 nodes at peak: 40 ms round trips, 65 µs per signature, publication every
100 ms, a flush every 10 ms.

| Layout | Visibility p50 / p99, ms | Packets sent/s, mean / worst | Cores, mean / worst |
|---|---|---|---|
| Links divided 7, 7, 6; siblings forward to each other | 166 / 217 | 776 / 865 | 0.41 / 0.63 |
| All links on every node, each carrying a third of the creators | 160 / 214 | 1,124 / 1,660 | 0.45 / 0.68 |
| All links on one gateway node | 174 / 236 | 660 / 2,090 | 0.40 / 0.73 |
| Three independent meshes, at three times the bytes | 168 / 230 | 1,749 / 1,938 | 0.51 / 0.73 |

## Decision

Divide the links. Splitting by creator was 3 ms better at p99 but nearly doubled the worst node's packets, and the
worst node is the one that saturates. The gateway concentrates load and failure on one node.

Publishing every 50 ms saturated the slower nodes (model), so the interval starts at 125 ms, and an idle creator
publishes at once.

The layouts differ by about 20 ms. Process stalls matter more: a 200 ms stall per node every 10 minutes raised p99 to
348 ms (model), because the figure is a maximum over 900 nodes.
