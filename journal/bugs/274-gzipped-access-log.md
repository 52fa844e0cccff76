# 274: an access log file that an operator had compressed read as corrupt

- **Found by** a model that acted as a tester, on real processes. It was a regression of the fix of 156.
- **How it showed.** After `gzip` of a sealed file of 64 MiB, `lace check` reported a corrupt line, and a search read only its
  first 4 MiB.
- **Cause.** The node took every `.jsonl.gz` for its own, and a larger one for damage.
- **Fix.** A larger one counts as moved away, as it did before.
- **Test.** `TestLargeSegmentThatAnOperatorHasCompressedCountsAsMovedAway`.
- **Failed attempts.** None.
- **Cost.** A read that passes such a file decompresses 4 MiB of it.
