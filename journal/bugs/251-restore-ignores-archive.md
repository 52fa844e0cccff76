# 251: the backup of a node with an archive could not be restored on it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node with a volume of 300 MiB and an archive took a backup of 318 MiB. `lace restore` failed with `no space
  left on device`.
- **Cause.** A backup includes the archived segments, and the restore unpacked all of them into the data directory.
- **Fix.** The restore moves each sealed log beyond `graph.local_gib` to a staging directory in the archive, as it unpacks. Those
  files replace the archive's once the backup is verified, and before the local files that make a node read them.
- **Test.** backup `TestRestoreUnpacksOlderSegmentsIntoTheSecondDirectory`, `TestRestoreRefusesASecondDirectoryThatIsNotMounted`.
- **Failed attempts.** None.
- **Cost.** Those logs are written twice, and the archive must be mounted. The segments from the first unwitnessed own block on
  are still rewritten locally, so they must fit there, unless the backup has no graph.
