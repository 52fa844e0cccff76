# 472: the backup of a barred member without a graph claimed to include it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a restore without the graph, `lace backup --without-graph` printed that it included the graph. An
  operator could have discarded the older backup that had it.
- **Cause.** The manifest's `has_graph` said whether the block store's files were copied, also if they were empty.
- **Fix.** `has_graph` is false if a barred member has own blocks in its log and none in its graph, and the command says to keep
  an earlier backup.
- **Test.** endtoend `TestBarredMemberThatIsRestoredWithoutItsGraphReportsNoState`.
- **Failed attempts.** None.
- **Cost.** None.
