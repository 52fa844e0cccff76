# The console samples a few chains instead of watching the graph

## Problem

The console runs against a one-core node that already verifies 45,000 blocks/s. It has to show a live graph without becoming the
node's largest client, and 300 chains do not fit on a screen anyway.

## Options

| Option | Cost to the node |
|---|---|
| Stream all headers to the page | Not built. Scaling the last row gives about 0.7 core and 20 MB/s |
| An endpoint that aggregates for the console | Not built. A second API to authorize and keep stable |
| Frontiers only | Nearly free, but they hold no pointers, so there would be no graph |
| **A frontier, and the new headers of 10 chains, once per second** | 22-24 ms of CPU and 0.69 MB per refresh |

The last row was measured on an otherwise idle devnet node: three runs of 100 refreshes, each with the status, the frontier and ten lists
of 150 headers as JSON. That is the volume at peak load, except that the frontier had one head instead of 300.

## Decision

Rates come from frontier differences, so they are exact for all members. The graph has one dot per run of blocks stored together, which
turns 150 blocks/s into 10 dots/s per chain and shows the ranges that the protocol really moves.

## What went wrong

I expected the SVG graph to dominate the browser's time. It was the member table. In headless Chromium on a busy machine, against a fake
node with 300 members at 45,000 blocks/s:

| Member table | Elements in the page | Main-thread time, ms per second |
|---|---|---|
| All 300 rows | 3,570 | 148-174 (5 samples) |
| Rows near the viewport | 1,200 | 64-73 (2 samples) |

Screenshots found two faults that the tests had not. Long names with a common prefix all truncated to the same label, so labels now keep
both ends. And a click on a dot opened its first block while the highlighted pointers belonged to a later one.

The console has not been run against 300 real members.
