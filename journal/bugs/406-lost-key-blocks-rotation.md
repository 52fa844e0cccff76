# 406: a lost signing key blocked the end of a root key's replacement

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The tokens failed for good, and the member replaced its root key and its signing key. `lace status --wait`
  never succeeded, and each reload without the lost key was refused.
- **Cause.** Both waited for an acceptance that only the lost key could sign.
- **Fix.** After the key has failed to sign that vote for 15 s, neither waits for it. The node keeps trying while it has the key.
- **Test.** simulator `TestLostKeyIsRemovableWithoutItsAcceptance`, node `TestReloadKeepsTheKeyThatOwesAnAcceptance`.
- **Failed attempts.** None.
- **Cost.** If all three tokens are away for longer, and the operator destroys the key meanwhile, the member has no vote on the
  next change of governors.
