# 400: beside a cut link, two slow fsyncs kept erasures from a follower for 13 minutes

- **Found by** a model that acted as a tester, on real processes. The fix of bug 280 had caused it.
- **How it showed.** Leadership had moved to the node in the middle, whose fsync then hung twice for 3 s. An end node led from
  then on, and the other end held an erased payload after 75 s.
- **Cause.** Any return of leadership was taken to mean that the middle node cannot lead.
- **Fix.** The middle node offers itself only if its last write did not hang, nor any in the last 15 s. Each yield doubles the
  leader's wait, up to 24 s.
- **Test.** sequencer `TestLeadershipReturnsToAMiddleNodeAfterEachHangOfItsDisk`.
- **Failed attempts.** None.
- **Cost.** A middle node whose fsync hangs every half minute leads in between. After a hang in an idle organization, the far node
  waits for the next write.
