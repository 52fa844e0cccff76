# 368: a second rollback during a node's recovery let two nodes sign a sequence again

- **Found by** the model that fixed [413](413-restart-beside-recovering-node.md), by reading. It was reproduced in simulated time
  only.
- **How it showed.** A node was rolled back, and had its siblings' answers but not yet their entries. The only holder of those was
  then rolled back too, and could not reach the third node. The other two signed published sequences again, without asking the
  peers.
- **Cause.** The holder's new answer lowered the recovery's target. Only its start withdraws the confirmation, and that waited for
  the third node.
- **Fix.** A node that takes part in Raft keeps a sibling's longer answer until that sibling has started.
- **Test.** sequencer `TestRestartBesideARecoveringNodeNeedsThePeersIfTheThirdLacksItsEntries`.
- **Failed attempts.** None.
- **Cost.** A recovery whose target only a crashed sibling had, unsynced, ends after that sibling's start, not after its first
  answer.
