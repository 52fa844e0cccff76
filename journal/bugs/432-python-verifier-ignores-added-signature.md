# 432: the Python verifier ignored the signatures of a later copy of an amendment

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An auditor had exported the amendments. One then got a further signature, which it needed to outlast a
  revocation. With that export, the Python verifier rejected every genuine bundle.
- **Cause.** It kept the first copy of each hash, or the last of two supplied files. The format says that the signatures of
  well-signed copies add up.
- **Fix.** It verifies each copy that has a new signer, and joins the signatures.
- **Test.** verifier `TestVerifiersJoinTheSignaturesOfAnAmendmentsCopies`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
