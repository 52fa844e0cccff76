# 227: with a slow token, `lace import` never got past erased lines

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** At 25 ms per signature, with the first 300 of 900 lines erased, every run failed with `unavailable` at line 257.
- **Cause.** An erased line needs no signature. Its fast answer grew the window of bug 182 to batches that the token could not sign
  in time.
- **Fix.** The window grows only by signed results, and only if the batch would have been fast enough with all of them signed.
- **Test.** importer `TestImportWithASlowSignerPassesErasedLines`.
- **Failed attempts.** None.
- **Cost.** A file that starts with erased lines, or with duplicates of a destroyed key, passes them at 16 lines per round trip.
