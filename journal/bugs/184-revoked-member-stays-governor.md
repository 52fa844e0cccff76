# 184: a revoked member stayed a governor

- **Found by** a model that acted as a tester, on real processes. The fix of bug 17 had caused it.
- **How it showed.** A revocation was signed, a change of governors then seated its target, and the revocation was submitted. The
  member was barred and kept its seat, silently. One governor and that key then revoked a second governor.
- **Cause.** Whether a revocation removes a governor is decided when it is proposed. Since it outlasts its epoch, it can take
  effect under other governors.
- **Fix.** `sign`, `show` and `submit` refuse a revocation that leaves its target among the governors, and a change that seats a
  revoked member. If two nodes accept the two at the same time, every node logs an error and `LaceRevokedGovernor` fires until a
  second revocation removes the key.
- **Test.** roster `TestNoSubmissionLeavesARevokedMemberAmongTheGovernors`; the alert's test.
- **Failed attempts.** Not tried for the race: a rule that drops a revoked member's key from any set. It changes the meaning of
  stored amendments and both verifiers, and the model of governance covers neither it nor a set that it would empty.
- **Cost.** None.
