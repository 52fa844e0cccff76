# Replication spent a full node's reserve

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Two nodes with space kept appending. The third stored their entries until a write failed, could not reopen,
  and kept content that was erased afterwards.
- **Cause.** A follower stored every entry. An erasure is an entry behind all earlier ones, so a follower that merely refused
  entries would never erase.
- **Fix.** A follower cuts an append message before the first entry that its budget refuses, so it acknowledges nothing that it
  lacks. It then asks the leader each second, and for each read, which of its records the later entries erase, and overwrites
  those. The leader answers after a barrier, so a complete answer is the barrier for those records. The decision states are swept
  as for a barred member. Once fewer than two nodes have space, no uncommitted entry and none without content is refused, since
  that would block all erasures. A leader without space drops records and yields.
- **Test.** `TestNodeWithoutSpaceForTheLogErasesAndServesTheRecordsThatItHolds`, and the case `log suspended` of
  `TestErasedDecisionLeavesTheFile`.
- **Failed attempts.** Dropping every refused message left a restarted follower without a commit index under a new leader, so it
  applied none of the entries that it held.
- **Cost.** Two cluster messages. Such a node answers `unavailable` to `Erase`, backups, lists and later records. The leader
  offers it up to 512 KiB, or one entry, per heartbeat, and reads the missing part of the log once per start of that node.
