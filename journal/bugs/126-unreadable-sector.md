# 126 and 120: an unreadable sector was never repaired, and stopped the scrub

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With one sector of a segment failing with `EIO`, lists stayed `unavailable`, nothing was reported, and the
  scrub never passed that offset. In the active segment the node never opened. In an index of the own chain (120), each read of
  the record made the node leave the cluster, and the file was kept.
- **Cause.** Only a checksum failure counted as corruption, in each component separately. The scrub repeated a failed step.
- **Fix.** One layer below all of a node's files, `badsector`, returns zeros for a page that fails with `EIO`, so each file's
  existing remedy applies. It first reads an end of the file, and writes and syncs a small file beside it, because a device that
  is away fails reads too, and three nodes that cut their logs for that reason would lose data. A write to part of such a page
  replaces the whole page. The scrub goes on to the next segment after any error.
- **Test.** `TestUnreadablePageReadsAsZerosAndCanBeRepairedInPlace`, `TestDeviceThatIsAwayLosesNothing`,
  `TestScrubPassesASegmentThatFailsEveryRead`, and `TestNodeOpensAndServesDespiteUnreadableSectors`.
- **Failed attempts.** None.
- **Cost.** Two fsyncs per read that meets a bad sector. On a volume without a free byte, or a read-only one, the error stays an
  error.
