# Each restart copied archived segments back to the local disk

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** All merged segments were read from the archive and written locally again. With a read-only archive they
  stayed.
- **Cause.** A segment counted as merged if its first record had several stored times, which a record that joins no other lacks.
- **Fix.** Merging sets that flag on the first record in any case. No archived segment is merged while the archive fails.
- **Test.** `TestSegmentWhoseFirstRecordJoinsNoOtherIsMergedOnlyOnce`.
- **Failed attempts.** None.
- **Cost.** A byte per segment. Such a segment of an earlier release is merged once more.
