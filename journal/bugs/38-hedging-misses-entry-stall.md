# 38: hedging does not hide the stall of an organization's entry node

- **Found by** the models that develop the project, in benchmarks.
- **How it showed.** With each node paused for 0.5 s in turn, a hedged watch hid the pauses of two nodes, and not those of the
  third: its p99 was about 500 ms.
- **Cause.** The client is not at fault: no node has the blocks, since the paused one holds the primary link. Failover needs an
  overdue frame, and frames announce their successors only while a node ticks continuously, which a quiet mesh does not. There the
  siblings learn of the blocks only from advertisements, which a standby link sends once a second, and then wait 120 ms before a
  repair.
- **Fix.** The second entry, which later became the default for the sake of the tail on VMs. With `mesh.redundant_entry` off, the stall remains.
- **Test.** `TestSecondEntryHidesAPausedNodeOfAQuietMesh`, which fails with one entry. The reproduction on real processes passed six times of six before it was deleted.
- **Failed attempts.** A node that does not tick continuously advertised on its standby links every 100 ms. In three runs each of
  `journal/experiments/hedged-reads`, the p99 went from 491-502 to 282-367 ms with two organizations, and from 128-361 to 249-305
  ms with four. That hides no stall, slowed the reads during the pause of a second node, and would multiply a quiet mesh's
  advertisements, so it was dropped. Hiding the stall needs continuous ticks in an idle mesh, or a second entry over a standby
  link, which doubles the traffic.
- **Cost.** That of the second entry.
