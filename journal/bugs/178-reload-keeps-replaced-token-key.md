# 178: a reload never saw a token key that was replaced under its label

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After the mesh key was replaced in the token, every reload failed with "certificate does not certify the
  key", which also blocked token revocations.
- **Cause.** Keys were cached by URI, with their public half, until the process exited.
- **Fix.** Opening a cached key reads the label's public key on its session, and opens the key anew if that differs. A token that
  does not answer keeps its cached key.
- **Test.** hsm `TestOpenKeyFindsAKeyThatHasTakenTheLabel` and `TestOnlyAnAnsweringTokenReplacesItsKey`.
- **Failed attempts.** None.
- **Cost.** One search in the token per key and reload, or 2 s if it blocks. A replaced key's session stays open.
