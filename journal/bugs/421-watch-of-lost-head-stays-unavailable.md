# 421: a watch whose cursor named a lost head of a shorter chain stayed unavailable

- **Found by** two models that acted as testers, on real processes, against the fix of
  [380](380-cursor-of-a-lost-branch-skips-verdicts.md).
- **How it showed.** A member's last blocks were lost with all their holders. A watch from an earlier cursor was `unavailable`
  until that member's chain reached the lost sequence again.
- **Cause.** Only a barred creator, or another block at that sequence, made a head count as lost.
- **Fix.** The node also asks its siblings and peers, as for a block cursor. If none holds the head, that member's decisions are
  sent again with `may_repeat`.
- **Test.** decisions `TestCursorBeyondAShorterChainResumesOnceNoNeighborHasItsHead`, and both testers' scripts, one with a socket
  timeout of 8 s in place of 3 s.
- **Failed attempts.** None.
- **Cost.** Such a watch starts after 2 to 4 s, as a block cursor is refused.
