# 229: a node stays excluded if a partner dies while its disk is slow (open)

- **Found by** a model that acted as a tester, on real processes. The fix of bug 223 has caused it.
- **How it showed.** One follower's fsync took 3.3 s for 30 s, the other follower was killed, and the slow disk recovered. The two
  live nodes appended nothing.
- **Cause.** After 15 s of slow writes the other two pair, so this is bug 10 with a wider trigger.
- **Fix.** None. The fix of 223 stays, since that bug stopped appends after one bad disk and a planned restart, and this one takes
  two failures.
- **Test.** `testdata/known-issues/slow_disk_recovers_but_stays_excluded.py`, expected to fail.
- **Failed attempts.** Rejected on paper: a threshold of 5 s per write would reopen bug 223 for disks of 4 s.
- **Cost.** None.
