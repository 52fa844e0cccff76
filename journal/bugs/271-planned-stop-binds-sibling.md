# 271: a planned stop bound the survivor to the node that stopped

- **Found by** a model that acted as a tester, on real processes. The fix of bug 10 for planned stops had caused it.
- **How it showed.** C was paused, and A got SIGTERM, on disks of 300 ms per fsync. After C had resumed, B waited for a release
  from A.
- **Cause.** A now stayed for up to 5 s, to get B's voucher. That was long enough for B to pair with it.
- **Fix.** A node does not pair with a sibling that has announced its stop. It still vouches for it.
- **Test.** sequencer `TestNodeDoesNotPairWithASiblingThatStops`.
- **Failed attempts.** None.
- **Cost.** None.
