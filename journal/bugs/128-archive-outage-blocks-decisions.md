# After a restart without the archive, no new decision worked

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Approvals, lists of decisions and reference queries of new blocks were `unavailable` until the archive
  returned, at all three nodes.
- **Cause.** An opening index checks that each creator's last keyed block is on the main branch, by hashing it from the log. One
  archived block kept the whole index closed. Also, the indexes and the decision states read the log again from their last save,
  and a segment could move within seconds of its seal.
- **Fix.** The saved heads already prove that such a block is held. The local segment indexes list every fork block, so a block
  that they do not list is on the main branch, and its hash is not needed. Each of those readers saves when it passes a segment,
  and until then an `ArchiveHold` keeps the segment local.
- **Test.** `TestIndexOpensWithoutTheArchiveOfItsSources`, `TestHoldKeepsOnlyTheNewestSegmentsLocal`.
- **Failed attempts.** The first change alone: the reproduction still failed at one node of three, whose decision states had last
  saved a position in the archived segment.
- **Cost.** Up to four more segments are local. A reader that is further behind, or is rebuilt, still waits for the archive.
- **Since the mover and its holds were deleted,** the second cause returns if the local window is shorter than the time between two saves of the decision states.
  With `archive.local_mib = 4`, the reproduction failed 4 of 5 times, and passed 3 of 3 with 65 s before the outage.
  The states are now saved in each new segment too, and the floor stays two segments behind. That reproduction then passed 3 of 3 times, and `TestSavedStatesStayAboveTheFloor` replaces it.
