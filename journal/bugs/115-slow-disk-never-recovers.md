# 115: a node with a slow disk never recovered under load

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower with a 200 ms fsync restarted under 50 appends/s, and stayed nine entries short of its target
  until the load ended.
- **Cause.** Each answer of a sibling, every 150 ms, replaced the target with that sibling's newest entry.
- **Fix.** Within one term, the target is the lowest entry that the sibling has reported to this process. Every answer follows the
  node's start, so each covers all that the node had acknowledged.
- **Test.** sequencer `TestNodeWithASlowDiskRecoversUnderLoad`.
- **Failed attempts.** None.
- **Cost.** None.
