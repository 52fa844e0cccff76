# 7: a retry's copy of erased content escaped the scrub

- **Found by** the models that develop the project, who recorded it as a limit; a model that acted as a tester reproduced it.
- **How it showed.** Two concurrent attempts put a payload into the log twice. The disk lost the overwrite of the second copy,
  which then outlived the erasure, the scrub and `lace check`.
- **Cause.** The scrub looked only at the content that a block's slot names.
- **Fix.** The scrub and `lace check` follow the entries through the slots, as a backup does. All content between the blocks' must
  be zeros, and the scrub overwrites what is not.
- **Test.** ownchain `TestScrubAndCheckFindTheContentOfAnItemWithoutABlock`.
- **Failed attempts.** None.
- **Cost.** A scrub reads `blocks.index` twice.
