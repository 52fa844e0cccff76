# 273: a corrupt file without documents was never repaired

- **Found by** a model that acted as a tester, on real processes. The fix of bug 255 had caused it.
- **How it showed.** `lace check` failed for good in a network without amendments.
- **Cause.** Only a new document rewrote the file.
- **Fix.** A start replaces a corrupt file as it does a missing one.
- **Test.** endtoend `TestCheckFindsCorruptGenerationsAndDeletedDocuments`.
- **Failed attempts.** None.
- **Cost.** None.
