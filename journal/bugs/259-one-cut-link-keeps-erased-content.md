# 259: one cut link kept erased content on a follower

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Only the link between the leader and one follower was cut. That follower kept an erased payload and served no
  content, although its other sibling reached both.
- **Cause.** Entries come only from the leader, and leadership moved only for delay or unreadiness.
- **Fix.** A follower's report says whether it reaches the third node. A leader that does not, while the follower has for 3 s,
  yields to it. A working leader never yields for speed to a node that reaches fewer siblings.
- **Test.** sequencer `TestLeadershipMovesToTheNodeThatReachesBothSiblings`.
- **Failed attempts.** None.
- **Cost.** One transfer of leadership per cut. If the node in the middle cannot lead, as with a full disk, the follower still
  counts as cut off.
