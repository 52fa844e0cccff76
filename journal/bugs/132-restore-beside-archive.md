# 132 and 133: a restore beside an intact archive was taken for corruption

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The node reported a storage failure, deleted the later archived segments and fetched them again. A node that
  was wiped beside its archive (133) was ready, but `lace check` found its manifests missing.
- **Cause.** An opening took the last segment of either directory for the end of the log, and the backup's partial segment hid the
  archived one. Manifests exist only locally, and only the scrub rebuilt them, within two days.
- **Fix.** The local files end the log. Later archived segments stay unread until the mover replaces them: they can be another
  node's history, and can hold own blocks that the restore has removed. The mover also rebuilds each missing manifest.
- **Test.** `TestStoreRestoredBesideItsLaterArchiveEndsAtTheBackup`, `TestMoverRebuildsTheManifestsOfArchivedSegments`.
- **Failed attempts.** An empty directory at first still took the whole archive; see 208.
- **Cost.** A restored or wiped node fetches the later blocks, as one without an archive does.
