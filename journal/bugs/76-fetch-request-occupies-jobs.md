# One peer's fetch requests starved another's catch-up

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** One request a second named 262,144 old blocks of one creator. A returning organization needed 20 to 37 s for what takes 0.6 s.

**Cause.** The server read a range for each entry, in one job, and started another job for each request that replaced the last.

**Fix.** It compares one entry per creator, requires `IsMainOnly` from another organization, and runs one selection job per link.

**Tests.** replica `TestEachMessageTypeCostsBoundedWorkAndMemory`; catchup `TestReplacedRequestsOfOneLinkRunOneSelectionJob`.

**Cost.** A request waits for the selection job of the one that it replaces.
