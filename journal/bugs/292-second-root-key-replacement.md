# 292: the manual's replacement of a root key worked only once

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The second replacement failed with `file exists`, and one for a lost key did not install the new key.
- **Cause.** The commands left `new-root.key.pub`, required the old key, and reused one name for the amendment.
- **Fix.** They move both files, keep an old key as a numbered backup, and name each amendment by its time.
- **Test.** endtoend `TestOperatorsGuide` replaces the key a second time, after its loss; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
