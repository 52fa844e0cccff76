# 551: a test of the block store's memory counted the pools of earlier tests

- **Found by** the models that develop the project, in a run with `-shuffle`.
- **How it showed.** `TestOpenAndCatchUpCostsDoNotGrowWithHistory` measured a growth of -176 KB for the short history, and so failed for the long one.
- **Cause.** One garbage collection only moves the contents of a `sync.Pool` to its victim cache. The second, after the opening, freed them.
- **Fix.** Each measurement collects twice.
- **Test.** The same test, with the same bounds.
- **Failed attempts.** None.
- **Cost.** None.
