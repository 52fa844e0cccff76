# 521: a cycle of empty fork blocks takes 1 GiB (open)

- **Found by** the models that develop the project, from the code, as the rest of [bug 520](520-forks-of-empty-blocks-fill-memory.md).
- **How it shows.** A store that appends one group of empty fork blocks keeps 220 times the group's bytes. Bug 520 measured a full group at 998 MiB on real processes; no cycle was run on them.
- **Cause.** Ranges that point to each other are stored as one group, whatever their blocks. That takes a second member's signatures. A group that compaction or an earlier release has formed can be as large,
  and is a fork at a sibling only if that has missed it until then.
- **Fix.** None.
- **Test.** `testdata/known-issues/cycle_of_empty_forks_fills_memory.py`.
- **Failed attempts.** On paper: refusing such a cycle stops every honest chain that has it in its past. Dropping the segment's index from memory once it is sealed ends the 600 MiB that stay, but not the peak.
- **What would work.** A journal and an index that list only the sampled hashes of a fork, which is a new format.
