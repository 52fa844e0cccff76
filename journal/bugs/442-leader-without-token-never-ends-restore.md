# 442: after a restore, a leader whose token had failed never yielded

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A record had been erased after the backup. No node served until the leader's PKCS #11 token returned,
  although the other two worked.
- **Cause.** The repetition of erasures needs the signing key, and the leader retried it for ever. See
  [441](441-leader-in-catch-up-never-confirms.md).
- **Fix.** That of 441.
- **Test.** sequencer `TestOnlyNodeWithAWorkingKeyRepeatsTheErasuresOfARestore`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** That of 441.
