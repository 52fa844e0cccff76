# 416: full followers refused the records in flight, which blocked erasures

- **Found by** a model that acted as a tester, on real processes. The fix of 293 had caused it.
- **How it showed.** Another program filled both followers' disks while large records were in flight. No node then served
  `GetContent` or `Erase`.
- **Cause.** A follower took those records only if they left a quarter of its reserve, and no later entry can pass them.
- **Fix.** It takes them whenever they fit. [293](293-burst-spends-reserve.md) has what remains.
- **Test.** simulator `TestFullFollowersTakeTheRecordsInFlightIfTheyFitAtAll`; the tester's script.
- **Failed attempts.** None.
- **Cost.** They can take most of the reserve.
