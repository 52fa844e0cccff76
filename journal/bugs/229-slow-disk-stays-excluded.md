# 229: a node stayed excluded if a sibling died while its disk was slow

- **Found by** a model that acted as a tester, on real processes. The fix of bug 223 had caused it.
- **How it showed.** One follower's fsync took 3.3 s for 30 s, the other follower was killed, and the slow disk recovered. The two
  live nodes appended nothing.
- **Cause.** After 15 s of slow writes the other two paired, which is bug 10 with a wider trigger. They paired only because the
  slow node's answer to a recovery waited for an fsync.
- **Fix.** That fsync only records the new process; the rest of an answer comes from memory. A node whose disk has stalled for 15
  s now answers without it, if the other sibling has recorded the process, the starting node is not empty, and no crash can bring
  a promise or a voucher back. Its siblings keep asking it for its frontier, and pair only if that fails too. An idle node also proves its disk
  with a write before it offers to pair; before, it could bind its partner to a disk that hung unnoticed.
- **Test.** sequencer `TestNodeWhoseDiskHasRecoveredReplacesASiblingThatDiedMeanwhile`,
  `TestSiblingsPairIfAStalledNodeCannotReportItsGraph`, `TestNodeRestartsBesideAnIdleSiblingWhoseDiskHangs` and
  `TestAnswerFromMemoryStartsNoNodeThatTooFewDisksKnow`. The tests of 114, 190 and 223 are unchanged.
- **Failed attempts.** The first version allowed a stored promise. `experiments/fencing-model` then lost a commit: the stalled node
  crashed, and recovered from the replaced machine's voucher.
  Rejected on paper: a threshold of 5 s per write would reopen bug 223 for disks of 4 s.
- **Cost.** A frontier query per tick while a disk stalls, and one small write per absence of a sibling. If the stalled node
  crashes and the other sibling is rolled back, no disk knows the new process, so a replaced machine that still runs would count
  again. The pairing had that case too (bug 43), without the crash.
