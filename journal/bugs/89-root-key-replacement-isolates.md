# An accepted root key replacement never spreads

**Found by.** A model acting as tester.

**How it showed.** After an outage of 2 s or a restart between the renewal of the certificates and the submission, the member had
no links. A member that was down during the replacement returned unready.

**Cause.** Document links also refused a certificate of an unknown root key, so only a link that was already open could carry the
amendment. Siblings had no document links.

**Fix.** The dialer of a document link tolerates such a certificate, and then only receives roster updates. Siblings without a
link dial each other too. A document link closes once its peer leaves 4 MiB of requests unread.

**Test.** endtoend `TestRootKeyReplacementSpreadsWithoutAnOpenLink`; transport
`TestOnlyTheDialerOfADocumentLinkToleratesAnUnknownCertificate`; membership `TestUnverifiedPeerIsOnlyAskedForRosterUpdates`.

**Failed attempts.** None. A tolerant listener was rejected, because it would give anyone who knows the network ID work on the
replica's loop.

**Cost.** Whoever answers at a member's endpoint learns the network ID. A member without endpoints, or two that lack each other's
replacement, must submit the file at the other member too.
