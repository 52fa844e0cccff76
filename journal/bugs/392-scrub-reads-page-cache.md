# 392: the scrub missed a reverted sector whose page was cached

- **Found by** the models that develop the project, while they worked on [bug 8](8-late-reverted-sector.md).
- **How it showed.** On a loop device, an erased payload was written back below the file system. It was still on the device a
  minute after a restart of the node, and so after a whole scrub.
- **Cause.** The scrub read the log through the page cache, which still held the zeros. On a node with enough memory, the content
  stayed until a reboot.
- **Fix.** The scrub reads erased regions from the device, with the code of the erasure check.
- **Test.** ownchain `TestScrubFindsARevertedSectorBelowThePageCache`, and the same run on a loop device.
- **Failed attempts.** None.
- **Cost.** One uncached read per erased region and pass; adjacent ones share a block.
