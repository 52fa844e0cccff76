# 231: the payments example exited when it started during an outage

- **Found by** a model that acted as a tester, by reading the code.
- **How it showed.** With no node reachable, `payments receive` exited with `unavailable` at its start.
- **Cause.** The fix of bug 169 reads the member's ID with one `GetStatus`, and ended the program on any error.
- **Fix.** The call is repeated while it fails with `unavailable`.
- **Test.** payments `TestReadMemberRetriesOnlyDuringAnOutage`.
- **Failed attempts.** None.
- **Cost.** None. A proposal or an answer that fails with `unavailable` still ends the program, and is repeated after its restart.
