# 970: stored decision states lost answers when the graph's main branch changed under them

- **Found by** reading, while designing the [copy of those states](../state-copy.md).
- **Symptom.** A member has forked, and the node's `states.db` is from a graph with the other main branch: the graph was fetched again, or the file is a sibling's.
  Streams then omitted that member's answers on final decisions.
- **Cause.** The first step after a start replaced the stored head by the local main head. The digest of the forks was equal, so nothing was evaluated again, and a final decision awaits no tag that would have added the branch.
- **Fix.** That step keeps the stored head among the position's forks.
- **Test.** decisions `TestCopyKeepsTheAnswersOnTheSiblingsMainBranch`, which has 2,050 of 3,075 changes without the fix. Its first two versions passed without it: a pending reevaluation, and then the open decisions' tags, added the branch.
