# After a restart without the archive, no new decision worked

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Approvals, lists of decisions and reference queries of new blocks were `unavailable` until the archive
  returned, at all three nodes.
- **Cause.** An opening index checks that each creator's last keyed block is on the main branch, by hashing it from the log. One
  archived block kept the whole index closed.
- **Fix.** The saved heads already prove that such a block is held. The local segment indexes list every fork block, so a block
  that they do not list is on the main branch, and its hash is not needed.
- **Test.** `TestIndexOpensWithoutTheArchiveOfItsSources`.
- **Failed attempts.** None.
- **Cost.** None. An index that has yet to read an archived segment still waits for the archive.
