# 8: a sector that reverts late holds erased bytes until the next scrub (partly open)

- **Found by** the models that develop the project, in the simulator.
- **How it showed.** A disk acknowledges an overwrite, and later returns the old sector. Beyond the latest 1,024 erasures, the bytes
  stayed until the scrub reached them: after its rest of 10 minutes, and about 20 minutes per 13 million records.
- **Cause.** The disk reports nothing, so only reading the sector finds it.
- **Fix.** While the erasure checks omit some regions, the scrub rests only as long as its last pass took. That meets the 60 s up to
  about 200,000 records of 1 KiB. See also [392](392-scrub-reads-page-cache.md).
- **Test.** sequencer `TestSectorThatRevertsLateIsOverwrittenWithinAMinute`. `reverted_sector_of_long_log_waits_for_scrub.py` shows the rest.
- **Why rereading cannot fix the rest.** Any erased sector can revert at any time. To meet 60 s, a node would have to read all of
  them each minute: 5% of 13 million records are 650,000 sectors, or 11,000 random reads per second, and the number only grows.
- **What could.** Encrypting each record under a tree of keys, whose path is replaced at each erasure. A reverted sector is then
  unreadable without the old root key, and only that one sector needs rereading. It changes the log, the repair between siblings and
  the backups, rewrites all stored content, and makes one lost sector lose all of a node's content. It was designed this far and not built.
- **Cost.** A node with over 1,024 erasures and a short log scrubs up to half of the time, which one with a long log already did.
