# 108: two reverted sectors made a node serve erased content

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One disk lost both writes of an erasure, the slot in `blocks.index` and the zeros in `log`. `GetContent` and
  a new backup returned the payload, and `lace check` passed.
- **Cause.** A reverted slot passes its checksum. It was noticed only when the content then failed its own, and only through the
  erasure's key, which a barred member's erasure lacks (the first half of bug 29).
- **Fix.** The checkpoint counts the erased slots of each page of 64, as it does for keys. Erasures are never undone, so a page
  with fewer has reverted. Reads, lists, repairs, backups, the scrub, `lace check` and the next checkpoint compare the page before
  they rely on an available slot, and a mismatch rebuilds the indexes. The test of the key is gone.
- **Test.** ownchain `TestRevertedSlotAndContentOfAnErasedRecordAreNeverRead` and `TestLaterErasureDoesNotHideARevertedSlot`.
- **Failed attempts.** Rejected on paper: looking up the erasure's key for each available record. Beyond the 2.8 million keys that
  the filters cover, that is three random reads per record of a backup or a scrub.
- **Cost.** The checkpoint has a new format, so the first start after the upgrade rebuilds the indexes of the own chain. It grows
  by up to one byte per 64 records. A read of a record whose page has an erasure reads 4 KiB more.
