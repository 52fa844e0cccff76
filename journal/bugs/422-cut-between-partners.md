# 422: a cut link between two partners stopped three running nodes

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Two nodes paired, the link between them failed, and the third returned to both. No node appended or reported
  a frontier until that link returned.
- **Cause.** A release travelled only on the partners' own link. The proof of [bug 10](10-dead-partner.md) does not cover this,
  since the partner can still be heard.
- **Fix.** The third node forwards the query and the answer.
- **Test.** simulator `TestPartnersWithoutALinkReleaseEachOtherThroughTheThirdNode` and `TestSeedsOfCutsBetweenSiblings`, and cluster
  `TestRelayedReleaseCountsOnlyBetweenTheLatestProcessesAndAfterTheirLink`. A third node that answers in the partner's place forks
  the chain in 1 of 500 of those seeds.
- **Failed attempts.** None. Serials on promises, the first idea, are not needed.
- **Cost.** One more message type. A partner that restarts during the cut cannot start without the other's answer, and so grants
  no release until their link returns. The graph's recovery is relayed since [466](466-cut-between-starting-nodes.md). The
  log's is not, because its answer is also the step that fences the earlier process.
  `testdata/known-issues/partner_restarts_during_cut.py` shows that.

## Why it is safe

A may drop its promise to B once B's latest process has no voucher for A on its disk, and can get none from an earlier promise.

1. B answers only once no crash can bring the voucher back, on either path.
2. B takes a relayed query only while it has no link to A. A sends a promise only on a link on which it has read B's hello, so B had
   that link before the query was sent, and has dropped it since. That discards its unread frames and its pending promise.
3. From its query until it drops the promise, A sends no promise. So the answer with that serial stays true, however late it
   arrives. A process never reuses a serial, also when it reopens its storage.
4. Each message names both incarnations, and counts only if its receiver knows both as the latest. That is the condition of a
   direct link, and the third node's hellos carry the incarnations. B forgets a query when A is replaced.

A late or repeated query only deletes a voucher, which costs availability at most. The third node decides nothing, so its disk does
not matter. A relayed release is thus the step "request the release" of `experiments/fencing-model`, with the same preconditions.
