# 173: `lace check` passed a directory that had lost its own chain

**Found by** a model acting as tester.

**How it showed.** With `own/` emptied, truncated or older than `graph/`, it reported 0 records and no problem.

**Cause.** A missing file read as an empty one, and nothing compared the log with the graph.

**Fix.** A missing log is a problem, and so is a log that contradicts the graph's own blocks. A log that lacks own blocks is one if it
has no block at all, or if the graph stored the missing ones over more than 5 s: a healthy follower can stop with a shorter gap.
A restored directory may have any gap, and a barred member's graph is not compared.

**Test.** endtoend `TestCheckComparesTheOwnChainWithTheGraph`.

**Cost.** A node that stopped while it copied the log, or with an entry that a later leader replaced, now fails the check until it has run again.

**What remains.** A log that lacks only the last 5 s of own blocks cannot be told from that of a lagging follower.
`check_passes_log_without_last_records.py` in `testdata/known-issues` is expected to fail.
