# 251: the backup of a node with an archive could not be restored on it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node with a volume of 300 MiB and an archive took a backup of 318 MiB. `lace restore` failed with `no space
  left on device`.
- **Cause.** A backup includes the archived segments, and the restore unpacked all of them into the data directory.
- **Fix.** The restore moves each sealed log beyond `graph.local_gib` to a staging directory in the archive, as it unpacks. Those
  files enter the archive once the backup is verified, and before the local files that make a node read them. A segment stays
  local if the archive has another of its number.
- **Test.** backup `TestRestoreUnpacksOlderSegmentsIntoTheSecondDirectory`, `TestRestoreRefusesASecondDirectoryThatIsNotMounted`.
- **Failed attempts.** Replacing the archive's files. A trial restore with a running node's archive setting would have damaged
  that node.
- **Cost.** Those logs are written twice. The archive must be mounted, and an empty mount point passes for an empty volume. With
  another node's backup, a large history needs the subdirectory emptied. The segments from the first unwitnessed own block on are
  rewritten locally, so they must fit there.
