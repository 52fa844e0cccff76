# A restart undoes a revocation and a change of governors

**Found by.** A model acting as tester.

**How it showed.** A governor was revoked while a root key replacement was being signed. After later amendments and a restart, the
replacing member's nodes were ready with those amendments void.

**Cause.** The manual puts the replacement into the configured amendments before its submission. The node pinned it as the path,
although the network has it beside the path.

**Fix.** A node does not pin the replacements of root keys at the end of its configured changes.

**Test.** roster `TestConfiguredRootKeyReplacementPinsNoBranch`.

**Failed attempts.** None. Dropping all pins was rejected: they are the only defense against a majority of an earlier electorate.

**Cost.** None.
