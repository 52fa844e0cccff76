# Reads spent the reserve of a full disk

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After 45,000 content reads with a reserve of 8 MiB, no byte was free, and erasures and backups failed at all
  three nodes.
- **Cause.** Each read adds an entry to the access log, whatever the space.
- **Fix.** Entries for reads and for intended appends stop at a quarter of the reserve, and their calls are `unavailable`.
  Erasures, backups and administration keep the rest.
- **Test.** `TestReadsLeavePartOfAFullDisksReserveToAdministration`.
- **Failed attempts.** None.
- **Cost.** Content reads end after about 450,000 on a disk that stays full. The alternative is a read that no log records.
