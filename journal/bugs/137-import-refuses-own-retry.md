# 137: `lace import` refused its own first record

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Both followers paused for 3 s during the first record. The import failed with line 1 stored, every later run
  failed alike, and the hint's new `--name` stored line 1 twice.
- **Cause.** A file owned its first block only after a receipt without `duplicate`. The client's own retry has that flag, and so
  has a second run after a lost response.
- **Fix.** Before its first attempt a file stores the chain's head in a marker, and it accepts a duplicate above that head unless
  another file has claimed the block. The claim is an exclusive marker, so of two files with equal first lines only one continues.
  An empty `BatchAppend` returns the head.
- **Test.** cli `TestImportOwnsOnlyTheFirstBlockThatItMayHaveStored`.
- **Failed attempts.** Two designs were dropped. `GetStatus` also has the head, but needs a right that an importing token may
  lack. Accepting every duplicate after an uncertain attempt would take another day's file for this one.
- **Cost.** One more call per import, and a new response field. The markers have new names, so an import that an earlier release
  began resumes only with `--name`. Two machines that import equal first lines under one name at the same time can both continue,
  up to the first line that differs.
