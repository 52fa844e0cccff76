# 364: three nodes were ready while one still depended on its partner

- **Found by** a model that ran the simulator's seed 901702 on `58d9155`. It was first taken for [bug 10](10-dead-partner.md).
- **How it showed.** The absent node of a pair returned, and all three became ready. The leader was killed 10 ms later, and the
  other two waited for its release.
- **Cause.** The leader dropped its promise on its partner's answer, and so served the third node, while it was still deleting its
  own voucher. Until that write ended, it could not release the partner.
- **Fix.** A node drops its promise only once it has answered its partner's request too. Bug 10's window remains, but the third
  node is not ready during it.
- **Test.** sequencer `TestPartnerIsReleasedBeforeTheThirdNodeIsReady`.
- **Failed attempts.** None.
- **Cost.** A returning node waits for the slower of the partners' writes.
