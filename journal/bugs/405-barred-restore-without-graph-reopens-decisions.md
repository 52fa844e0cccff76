# 405: a barred member without a graph reported committed decisions as open

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member took a backup with `--without-graph`, was revoked, and was restored. It listed its own commit as
  `disputed` and another as `pending`, and denied every block.
- **Cause.** No peer returns the graph to a barred member, and the empty graph passed for a complete one.
- **Fix.** A barred member with own blocks in its log and none in its graph answers `failed_precondition` wherever an answer must
  be complete. Content reads, erasures and the roster continue.
- **Test.** endtoend `TestBarredMemberThatIsRestoredWithoutItsGraphReportsNoState`, and the tester's script.
- **Failed attempts.** None. A mark from `lace restore` was rejected, since a replaced disk would lose it. The log alone gives no
  state: the others' verdicts are only in the graph.
- **Cost.** None for other members. If the bar arrives during the catch-up, the part of the graph that has arrived is served as it
  is, like that of an old backup.
