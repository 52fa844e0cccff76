# One subscription per creator, with advertisements for repair

## Problem

A block is about 33 bytes and every organization has 20 peers. Redundant copies and per-block announcements would
cost far more than the blocks.

## Options

| Method | Cost | Origin |
|---|---|---|
| Send each peer what it appears to lack | Up to 20 copies, as all peers reach the same conclusion together | calculated |
| Announce each hash and fetch on demand | 29 MB/s of announcements, and a round trip per hop | calculated |
| GossipSub (go-libp2p-pubsub 0.19.0, 50 hosts, defaults) | 6.26 copies, 2,938 bytes and 717 µs of CPU per delivery; no catch-up | prototype |
| A stream from every creator to every member, as in Sui | Needs a full mesh | |
| One tree per creator, as in Plumtree and Scuttlebutt's EBT | One copy | calculated |

## Decision

A node subscribes to each creator at one neighbor, the nearest to that creator. In a random 20-regular graph of 300
members the farthest is three hops away, so propagation takes at least 60 ms.

Neighbors advertise their sequence numbers every 100 ms. A node that stays about 50 ms behind an advertisement asks
the advertiser, and moves its subscription only when that neighbor delivers, so a false advertisement gains nothing.
The deadline is per creator and runs from the oldest missing block. A per-peer timeout, which EBT uses, does not
notice a neighbor that withholds one creator or trickles it.

With a silent node failure every 10 s, visibility p99 rose from 217 to 220 ms (model).
