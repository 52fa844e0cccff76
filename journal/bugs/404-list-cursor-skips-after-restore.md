# 404: a cursor of `ListDecisions` skipped new decisions after a restore

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A restore lost blocks that a reader had listed. Its cursor was accepted, and omitted the 5 new decisions at
  those sequences.
- **Cause.** The cursor was a sequence without a hash.
- **Fix.** An ascending cursor has 8 bytes of the hash of the own block before it, and is `failed_precondition` if that block is
  gone.
- **Test.** endtoend `TestListCursorIsRefusedAfterARestoreHasLostItsBlock`; the tester's script.
- **Failed attempts.** None.
- **Cost.** Up to two lookups in the own chain per page. Cursors of earlier releases stay unchecked.
