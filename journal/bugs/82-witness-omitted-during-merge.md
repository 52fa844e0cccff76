# 82: `GetWitnesses` omitted a witness during a merge

**Found by** a model acting as tester.

**How it showed.** While a sealed segment was merged, 3 to 5 answers for its blocks lacked a witness, with `truncated` false.

**Cause.** The search kept a byte position in the log across the merge, which moves the groups within a segment.

**Fix.** If any segment was rewritten since the search last checked, it discards its latest step and continues from the start
of that position's segment.

**Tests.** witness `TestTrackerFindsItsWitnessAfterTheSegmentIsMerged`.

**Cost.** A search that coincides with a merge repeats one step.
