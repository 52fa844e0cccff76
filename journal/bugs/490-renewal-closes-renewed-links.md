# 490: a renewal closed the links that had its certificate already

- **Found by** a model that ran the tests on a busy machine, where `TestOfflinePeerReturnsAfterKeyRotationAndCertificateExpiry` failed once.
- **How it showed.** Three nodes with expired certificates reloaded new ones, linked and served reads. One then answered `unavailable`,
  since it had no link to a sibling.
- **Cause.** The first tick after a reload took every open link for stale, also those that had opened since. All three nodes closed
  theirs, one per tick, so that one of them could lose both siblings at once.
- **Fix.** A link is stale only if its handshake presented another certificate.
- **Test.** transport `TestRenewalKeepsALinkThatHasTheNewCertificate`.
- **Failed attempts.** None.
- **Cost.** None. Three nodes that renew working certificates at once can still leave one without a sibling until the next dial.
