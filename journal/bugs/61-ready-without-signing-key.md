# 61: a node without the current signing key was ready

**Found by** a model acting as tester.

**How it showed.** A replacement with the keys from before a rotation passed `/readyz` and refused every append. A reload that dropped the current key succeeded.

**Cause.** The check `signing` only probed hardware modules.

**Fix.** Readiness and the status compare the keyring with the chain's current key, and a reload that drops that key is refused.

**Test.** endtoend `TestNodeWithoutTheCurrentSigningKeyIsNotReady`.

**Cost.** None.
