# 265: one failed write of the access log still failed `lace check` for good

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A long entry failed halfway on a disk without a free byte, and a shorter one followed. The rest of the long
  one was a corrupt line.
- **Cause.** The fix of bug 320 padded the next line by the count of the failed write. `os.File.WriteAt` returns 0 there, and the
  test's hook did not.
- **Fix.** The size of the file tells what the failed write has left.
- **Test.** `TestShortLineOverwritesAllOfAFailedWrite`, whose hook now returns 0.
- **Failed attempts.** None.
- **Cost.** A `stat` after each failed write.
