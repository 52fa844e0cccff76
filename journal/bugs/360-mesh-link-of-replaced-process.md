# 360: a replaced process counted under its successor's admission

- **Found by** the model that fixed [335](335-replaced-process-is-a-quorum.md), by argument. It was reproduced on real processes.
- **How it showed.** A paused machine was replaced, with the same certificate. On resuming, it opened a mesh link to a lagging
  sibling before its dead cluster link timed out, and both answered `not_found` for a block that the other two had shown.
- **Cause.** Reads counted a mesh link if the cluster channel admitted any process at that node index. A recovery and a voucher
  took the frontier of any such link, too.
- **Fix.** Siblings exchange a random process ID in each handshake. A mesh link counts, and its frontier is used, only if its ID
  is that of the admitted cluster link.
- **Test.** simulator `TestMeshLinkOfAProcessThatTheClusterChannelHasNotAdmittedIsNoHolder`.
- **Failed attempts.** None.
- **Cost.** Eight bytes per hello between siblings. A graph recovers from a sibling only once the cluster channel has admitted it.
