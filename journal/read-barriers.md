# Two barriers for reads

[pushed-heads.md](pushed-heads.md) replaces the queries for a second holder, and the code is now in `graph/quorum`.

## Problem

A negative answer rested on a report of the last 3 s, and a node showed a block as soon as its own disk had it. Three rounds of
guards narrowed the resulting windows and closed none: a wait for peers after a start, a header for isolated pairs, and cursors
that the Go client carried from watches to reads. Bugs 1, 2, 6, 19, 27, 28, 78, 79, 80 and 84 all come from those two rules.

## Design

1. **Second holder** (`replica/second_holders.go`). A response waits until a sibling durably holds what it shows.
2. **Frontier** (`replica/frontier_barrier.go`). A lookup that can be negative waits until the node holds what one recovered
   sibling reported after the request.

Each involves two of three nodes, so the pairs intersect. Both live in the API (`apiserver/barriers.go`), and name only the
creators that an answer concerns, so own lists and exports work while full disks keep the nodes at different heads.

A node that loses its disk regains what it has shown or confirmed from both siblings. Recovery from one sibling breaks that, so:

- a node vouches only once it holds a frontier that its recovered partner reported after its promise;
- a node with a promise and the third node do not count as holders for each other, in either direction;
- a starting process counts for neither until both siblings, or a voucher, have let it start Raft;
- a process that reopens its storage needs both siblings if the store has discarded blocks, or had not recovered.

## Options

| Option | Why not |
|---|---|
| An "exposed" level in the store | A restart cannot reconstruct it, and one block that no sibling accepts would stall the log behind it |
| A minimum frontier in each request | Only clients that carry one gain, and a shown block is still lost with its only disk |
| `unavailable` while blocks may have been lost | A restart beside a dead creator looks like a rollback that lost the only copy, so it never ends |
| `Progress` as the second holder's proof | It precedes the fsync, and may name another branch |
| The existing `Probe` as the frontier barrier (a prototype: 14 to 19 ms per answer) | It compares sequences up to the quota limit, so a node on another branch of an unconvicted creator passes. It also stays open until its frontier is reached, so one lagging creator would hold up every call |
| Equal digests of the barred members' blocks | A node that holds more than a full sibling never passes. The digest now only shortens the answer |
| A sibling's `DocumentOffer` as its confirmation | Offers ignore promises, and a sibling that merges two copies of an amendment offers another key |

`FrontierAnswer` carries all heads, about 13 KB for 300 members. Differences would be smaller, but need state per link that grows
while a node lags. Beyond 8,192 heads it omits the forks, and calls about forked creators wait for equal digests.

## What went wrong

- Blocks were first confirmed only when read. A node that lost both siblings then served almost nothing, so each heartbeat now
  confirms the main heads.
- A block that was requested while no sibling counted stayed queued without a query. A release or a new link now starts one.
- A clone that had reached one sibling confirmed that sibling's blocks, while the original and the other sibling denied them: four
  processes make two disjoint pairs. `lacecheck` found it with the fault `clone`, as soon as its tolerance of 3 s was removed.

## Costs

- On `peak-30.json`, three alternating runs of `ba34290` and `85f4e5a` on 32 otherwise idle cores: visibility p99 rose from 228, 221
  and 222 ms to 243, 230 and 225 ms, and the median node's CPU from 0.158, 0.140 and 0.137 cores to 0.175, 0.174 and 0.173. No run
  broke a promise. Two runs before and one after missed the acknowledgement's p99 of 20 ms. The later commit has the other fixes too.
- A node without a sibling gives no negative answer, not even the roster or an unmarked block, and after a restart serves no block until both have
  answered it, or its partner.
- Each watch message waits for a sibling's fsync and a round trip. Each other read of the graph takes a round trip.
- A node with a full disk that lags cannot vouch for its partner.
