# 118: a large append deposed the leader on slow sibling links

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One `BatchAppend` of 11 MiB on 50 Mbit/s caused an election at each of nine attempts, and never succeeded.
- **Cause.** The request is one Raft message. Heartbeats queued behind it for 1.9 s, and its frames did not count as contact.
- **Fix.** Each frame of an incomplete message counts as contact, and is answered by the new `FrameReceipt`, which counts at the
  sender.
- **Test.** sequencer `TestLargeAppendOnSlowLinksKeepsTheLeader`, at each of the three nodes.
- **Failed attempts.** None.
- **Cost.** One small message per MiB. A frame must still cross within 0.9 s, so large requests need about 10 Mbit/s between
  siblings; below that they miss their 5 s anyway.
