# 454: forks that point to each other delayed an honest chain

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An honest record behind 170 such forks took 14 to 31 s, and the nodes overdrew the honest member's budget for fetches.
- **Cause.** A reply follows only parents, so each fork takes a request. The requests' depth only rose, so each reply was 512 KiB of the forker's main branch, which the node held.
- **Fix.** A reply that ends in a stored range divides the depth by four. The record now takes 0.5 s on loopback.
- **Test.** ancestry `TestRepliesForChainedForksHoldFewStoredRanges`.
- **Failed attempts.** On paper: a reset of the depth, which would add ten round trips after each checkpoint of a long walk.
- **Cost.** One lookup per reply. The round trip per fork remains, as a case of [bug 15](15-imported-references.md): 170 take 7 s at 40 ms.
