# 436: after an earlier restore, the only complete log waited beside a partial copy and an empty node

- **Found by** a model that acted as a tester, on real processes. The fix of [363](363-only-log-of-a-history-waits.md) had missed
  it.
- **How it showed.** One node had copied only entries from before a restore when all three lost power, and a second got a new
  disk. None became ready, and the intact node showed the advice for an old disk.
- **Cause.** A starting node joined beside siblings that had only a term of its history if both had a log.
- **Fix.** It also joins if one is empty, and the other has such a term and a prefix of its log. Its graph stays held until the
  committed chain has its last own block.
- **Test.** simulator `TestOnlyCompleteLogStartsBesideAPartialCopyAndAnEmptyNode`, and the tester's script.
- **Failed attempts.** Rejected on paper: accepting the terms alone. An empty node passes the term of an old disk from a higher
  history on to the current node, and that disk would then win the election.
- **Cost.** None.
