# The recovery and fencing models, with cluster IDs and three starts

## Problem

The [cluster ID](cluster-id.md) had only been tested by seeds. The [first recovery model](design-raft-recovery.md) predates it, and was not kept. The
[fencing model](fencing-and-pairing.md) had been exhaustive only for two starts.

## Recovery

[experiments/recovery-model](experiments/recovery-model/model.go) transcribes `cluster/membership.go`. A start can be a restart, an empty disk, a rollback, a
restore of that one disk, or the node's last replaced disk. A restore of all three nodes and `lace recover` come on top of those starts.
Sites are not in it: they only delay commits.

| Variant | Three starts | A restore, and two starts (* one) |
|---|---|---|
| One answer suffices | Loses a commit | Loses a commit* |
| An empty node joins one survivor | Loses a commit | |
| An incomplete copy counts | Loses a commit | |
| The majority's ID wins, also if it is earlier | Loses a commit | Loses a commit* |
| A rollback beside a lost disk | Loses a commit | Loses a commit* |
| A confirmation need not await the founding | | Loses a commit |
| An empty node may found a cluster | Safe | Safe* |
| **Answers outlast the founding, as the code had it** | Safe | **Loses a commit**: [bug 880](bugs/880-new-cluster-commits-before-all-have-joined.md) |
| **The design** | Safe in 2.5 million states | Safe in 16.7 million |
| A silent link stays open across a start | Loses a commit | |

The rows above the last three ran before the fix. A restore with three further starts was not searched.

**The last row is an assumption about time.** A node founds a cluster from its siblings' latest hellos. If a link delivers nothing but stays open while an
operator replaces a disk, the founder can leave out a healthy sibling or list an offer that is withdrawn. That sibling then moves its data to `discarded/`. A link closes after
3 s of silence, so this was not reproduced. Two repairs each closed one path and left another: remembering a withdrawn offer, and awaiting every node that
the own cluster lists. A complete one would have each cofounder confirm the founding before any node may discard.

## Fencing

`-table-bits 31` searches on all cores, keeps only hashes, and merges states that differ by an exchange of nodes 1 and 2. With three starts, the design
lost a commit in two ways. Both need a replaced process that still runs, beside a rolled-back sibling, which the fault model already excludes:

| Path | Why no rule helps |
|---|---|
| Two processes of node 0 start together. The lower one commits with node 2, whose disk then fails, and the higher one recovers | The higher one's disk lacks what node 0 has acknowledged, so two disks are bad. The three that remain see exactly what a restart beside one lost disk shows |
| Node 0 restarts from its partner alone, whose disk then fails. A replacement of node 0 starts with a clock behind that restart, while the old process is cut off | No disk knows the old process, which outranks its replacement when it returns |

With those two counted as a second bad disk, **the design is safe in 355 million states** (7 minutes on four cores; the table takes 24 GiB). 200,000 random walks had
found only the first path.

## Wrong guesses

- Four of the recovery model's first counterexamples were its own defects: an old log that spread without being elected, an update in the wrong order, hellos that
  outlived their process, and a confirmation that did not wait for the founding. Each looked like a bug until the code was read again.
- The path of bug 880 first appeared among the silent links, and was taken for one more of those.
