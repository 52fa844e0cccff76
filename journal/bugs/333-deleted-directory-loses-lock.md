# 333: a node ran without a lock after its data directory was deleted

- **Found by** a model that acted as a tester, as a lead. It was reproduced with nodes in one test process.
- **How it showed.** The node reopened its storage in a new directory without `LOCK`. A second node, a restore or a bootstrap
  could then write to the same files.
- **Cause.** The lock was taken once, on a file that the deletion had unlinked.
- **Fix.** The node also locks the directory itself, which covers a deleted `LOCK`. Before it reopens its storage, it locks the
  path again if that names another file, and waits while another process has it.
- **Test.** node `TestRunningNodeKeepsItsDataDirectoryLockedAfterADeletion`.
- **Failed attempts.** None.
- **Cost.** One file descriptor.
