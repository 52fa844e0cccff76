# 122 and 130: a restart on a full disk fetched a backlog into the reserve

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node that had released its reserve was restarted. It stored the backlog until no byte was free, and then
  never opened again, because an opening copies the active segment. A node with an empty archive died the same way when a catch-up
  outran the mover (130).
- **Cause.** The pause did not apply before the recovery had ended, and it was a flag that is polled four times a second, which a
  catch-up outruns. The mover yielded to the catch-up.
- **Fix.** `diskspace.Budget` holds the last measurement less the writes since, and is measured before each opening. `appendGroup`
  charges each group and defers one that would pass 3/4 of the reserve. Near the limit the node does not merge or unpack, and
  archives without pause. An opening without space for a copy rewrites the segment in place, and a failed copy is removed at once.
- **Test.** `TestRestartOnAFullDiskStoresNoMoreOfABacklogThanFits`, `TestStoreOpensWithoutSpaceForACopyOfItsLog`, and for
  the mover `TestMoverKeepsUpWithTheLogOnlyWhileTheDiskIsNearlyFull`.
- **Failed attempts.** None.
- **Cost.** A mutex per group. A node whose backlog does not fit stays unrecovered, and so not ready. Merging needs 64 MiB beside
  the reserve.
