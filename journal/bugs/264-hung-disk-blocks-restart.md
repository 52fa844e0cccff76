# 264: beside some hung disks, a restart stopped appends again

- **Found by** a model that acted as a tester, on real processes. The fix of bug 229 had caused it.
- **How it showed.** A node's fsync hung after an earlier write error, or while it copied the log. Its siblings did not pair, and
  the next restart of either waited for it.
- **Cause.** They relied on an answer from memory, which that node would not give: it had not recovered, or had not yet written
  its record since it reopened its storage.
- **Fix.** A recovering node answers from memory too. One that cannot, because its file may hold a promise or a voucher, announces
  that it takes no part, so its siblings pair. Both came with the fix of [256](256-slow-disk-keeps-erased-content.md).
- **Test.** sequencer `TestNodeRestartsBesideASiblingWhoseDiskHangsDuringItsRecovery`. The case after a write error was run only
  with the tester's script.
- **Failed attempts.** None.
- **Cost.** A node whose disk stalls after it has reopened its storage can still be excluded, as in bug 229.
