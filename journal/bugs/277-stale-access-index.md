# 277: after all access log files were moved away, `lace check` reported a damaged index

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The node numbered its files from 1 again, and the index of the earlier first file failed each check.
- **Cause.** The numbering followed only the files that remained, and an index stays while a file has its number.
- **Fix.** The numbering also continues after the highest index.
- **Test.** `TestNumberingContinuesAfterAllSegmentsAreMovedAway`.
- **Failed attempts.** None.
- **Cost.** None. The name of the last, unsealed file can still recur if that file is moved away from a stopped node.
