# 243: an upgrade on full disks spent the reserve on decision states

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After an upgrade from the second release with 40,000 decisions, no byte was free. Content reads failed at all
  three nodes, and the cores reopened without end.
- **Cause.** Indexes of what a node holds could use all of the reserve, on the assumption that they grow only with new blocks. A
  rebuild or a merge writes in proportion to the history.
- **Fix.** A backlog of the decision states or of the reference index stops at half of the reserve, and resumes with space. A
  merge of that index starts only if it fits.
- **Test.** decisions `TestRebuildLeavesHalfOfTheReserveAndResumes`; refindex `TestBacklogAndMergesWaitForSpace`.
- **Failed attempts.** None.
- **Cost.** Lists and watches of decisions wait for space if the states do not fit.
