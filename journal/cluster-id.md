# State which cluster a disk belongs to

## Problem

A restore discards the end of the own log, and an old disk can bring it back. Nodes inferred from their siblings' terms and logs which
history was current ([bug 54](bugs/54-rollback-across-restore.md)). That took 288 lines of special cases in `cluster/history.go`, and five bugs stayed open:
461, 506, 507, 511 and 596. Separately, two empty nodes continued from a survivor with no operator. After the loss of a site 20 ms away, that lost 5 to 11
acknowledged records per run, signed a receipt's sequence again, and reported `ready`.

## Options

| Option | Verdict |
|---|---|
| One command draws an ID, and the operator copies it into three configurations | The least code, and it tells two old disks from a current one. But every bootstrap and restore gains a manual step across hosts, a read-only Kubernetes configuration must be edited in the middle of a restore, and an ID that is copied can be reused. A snapshot of a whole machine brings its old configuration along anyway |
| Each command writes a token beside the configuration | Needs no agreement, but misses whole-machine snapshots, and a restored `/etc` would discard current data |
| Derive the ID from the backup | Two restores of one backup get one ID, which is bug 54 |
| **Each command draws a nonce, and one node founds the cluster from the three** | No procedure changes. The nonce proves that a disk was offered to this very founding, so a rolled-back founder rejoins and an old disk cannot |

`cluster/membership.go` states the rules. They travel in the hello, so fencing stays independent of the cluster: with separate exchanges, an old machine
would have discarded its data, rejoined as the later process, and fenced its own replacement.

IDs are ordered by time, raised above every ID that the founder knows. The order only decides who may discard automatically, and who is the survivor.
With a clock that went back between two restores of one backup, the nodes wait for the operator instead, unless two disks are old too.

## Two lost disks

An empty node joins only if both siblings have a complete log. A node that is still copying does not count, or two disks that fail a minute apart would pass.
`lace recover` runs in the survivor's process, which can check that both siblings really are empty. It is then a restore from that disk. A survivor that was
paired holds every committed entry, and the command says so.

An empty disk beside an old one (461, 511) is the same state. The old design continued there by itself in some cases, although two disks were lost.

A survivor that led while it was cut off has entries that the other two replaced, and only the peers' blocks reveal that. The remedy for this alarm used to be a backup or
the loss of all content. Checking the entries before they commit would need the peers' reports before any election, and a dry run of up to 32 MiB of log. Instead the second
`lace recover` finds the first contradicted block, and each node replaces the log from that entry by an empty one of a much higher term. It serves volume snapshots too.

## Wrong guesses

- **Two copies of the ID were to make its loss negligible.** `TestRandomFaults` flips 8 bits in random files, and hit both in 6 of 40 seeds. The node moved its
  log aside, where erased content then stayed. A node whose record is corrupt now deletes its log instead, if both siblings are complete.
- **Unmarked snapshots were to lose their protection.** A leader that detects a restore can offer itself as the command would, and the offer spreads
  to unconfirmed siblings. One rule thus covers marks on one, two or three nodes, detection and `lace recover`.
- **`graph/` was to get the ID too**, which would delete `held_graph.go`. The comparison of the graph's last own block with the chain is as short, and also
  covers the clusters with the zero ID, so it stays.

## Cost

A node that missed an overridden restore copies everything again, where Raft used to extend its log. A restore needs this release on all three nodes.
Disks from before a restore that protocol version 4 made have the current cluster's ID, so only the old higher or lower terms order them.
