# 448: at a barred member, one cut link kept erased content on a follower

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The link between a convicted member's leader and one follower was cut. An erasure was acknowledged, and that
  follower kept the payload until the link returned.
- **Cause.** The leader yields to a follower that reaches the third node, but a follower offered to lead only if it could append,
  which no node of a barred member can.
- **Fix.** A barred member's follower offers to lead if it serves reads and erasures and has space. It needs neither a signing key
  nor a current graph.
- **Test.** sequencer `TestErasureOfABarredMemberReachesAFollowerBehindACutLink`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
