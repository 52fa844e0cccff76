# 462: a corrupt `peer-generations` stayed at a node without peers

- **Found by** a model that acted as a tester, as a lead.
- **How it showed.** At a barred member, `lace check` reported the file after every restart.
- **Cause.** Only a new link to a peer rewrote the file, and a barred member has none.
- **Fix.** A start deletes a corrupt file, whose contents it already ignored.
- **Test.** transport `TestStartWithoutPeersDeletesCorruptGenerations`.
- **Failed attempts.** None.
- **Cost.** None.
