# Cursors of decisions that do not grow with the network

## Problem

Each response of `WatchDecisions` had the head of every member: 162 KB with 3,000 members, and twice that within a backlog. Behind each response,
the node also compared all heads, waited for a second holder of its whole frontier, and sorted and wrote all heads into two checkpoints. Programs
written for the released manual expect one whole, opaque cursor per response.

## Options

| Option | Outcome |
|---|---|
| Suffixes of all changed heads, as for [blocks](shared-feed.md) | At the peak every member changes between two heartbeats. Earlier programs gain nothing |
| A position in the own chain, whose tips stand for the others' heads | The same on all nodes and constant, but tips lag by seconds and need a traversal. Rejected by argument |
| For each member, its last verdict instead of its head | Nodes differ in the late answers that they store for a final decision. A sibling's cursor would then often cover none of a node's checkpoints, and each failover would visit all rows |
| Forget a member once its decisions are final | A later conviction needs to know which of its branches the stream has passed |
| **Only the members that a stored decision names** | Built. It serves earlier programs too |
| **A suffix with only the heads of the visited rows' members** | Built, for a member that has everyone as a counterparty |

Any set of heads at or below the node's own is a correct position. It only has to include each stored answer. So a head may stay behind for as
long as its member answers nothing, and neither a suffix nor a checkpoint needs to know what its predecessor held. Older heads only make a
resumed stream visit more rows, so a whole cursor follows once the suffixes and visited rows have cost as much as one.

The set of counterparties is read from the rows every 10 s, and not only at a start. Nodes would otherwise differ in it for good after an erasure.
A cursor then no longer proves that it has never seen a proposer, so after a restore that lost erased records, such a proposer's decisions have `may_repeat`.
All of this waits for the finalized upgrade: the previous release would take an absent head for sequence 0, and read the whole log at its start.

## Figures

| | Before | After |
|---|---|---|
| Heads in a whole cursor, with one counterparty among 10 or 100 members | 10; 100 | 2; 2 |
| Heads in the response for one verdict, with 29 or 299 counterparties | 30; 300 | 3; 3 |
| Steps of the tracker in `decision-peak.json`, CPU ms/s per node, without and with partial checkpoints (one run each, shared machine) | 61 | 52 |

## What is left

A step copies the map of the counterparties' heads, and the store passes over all members to list the changed ones. Both are shared by all
watches. The tree of the stored states caches no node, which is a quarter of a step at 100 decisions/s; a cache would hide damage from reads.
