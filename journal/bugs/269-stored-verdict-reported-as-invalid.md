# 269: `lace approve ID` reported `invalid_argument` for a stored approval

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The response was lost, and another application erased the import before the client's retry.
- **Cause.** The fix of bug 136 took that code for one that cannot depend on the state.
- **Fix.** After an attempt that may be stored, it becomes `unavailable` like the other refusals.
- **Test.** client `TestRefusalAfterAnUncertainAttemptIsUnavailable`.
- **Failed attempts.** None.
- **Cost.** After a timeout, an invalid request needs one more call to get its error.
