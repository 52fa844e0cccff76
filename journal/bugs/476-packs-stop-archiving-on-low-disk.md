# 476: packs of the second release stopped archiving on a nearly full disk

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An upgraded node with two packs in its archive and 55 MiB of local space moved no segment, filled up and fell
  behind for good.
- **Cause.** Archiving waited until all packs were converted, and the conversion waited for local space.
- **Fix.** On a nearly full disk, archiving does not wait. A local pack is moved as its log, which the archive then holds.
- **Test.** blockstore `TestFullStoreArchivesItsSegmentsBeforeItsPacksAreUnpacked`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
