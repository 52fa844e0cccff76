# 9, 90 and 91: damage to `states.db` hid decisions, crashed the node or deadlocked it

- **Found by** the models that develop the project (9, as a limit), and two models acting as testers.
- **Symptom.** One flipped bit in a key listed 10 or 1 of 11 decisions, and a cursor missed a commit (9). One in a page header
  overflowed the stack or exhausted memory at every start (90). A zeroed freelist or a truncation deadlocked a node that stayed
  ready, ignored SIGTERM and kept erased salts (91).
- **Cause.** bbolt has no page checksums and reads a shared mapping. Checksums on our values and a `recover` around each
  transaction cover neither keys and pointers, nor a stack overflow, nor a panic that leaves bbolt's lock held.
- **Fix.** `internal/base/pagetree` replaces bbolt. No byte is decoded before it matches a checksum that its parent holds.
- **Cost.** About 600 lines of our own. The first start after the upgrade rebuilds the file, and the node is unready meanwhile.
  An idle node reads up to 640 KiB/s of it. [performance.md](../../docs/performance.md#decisions) has the figures at 390,000
  decisions. With bbolt, at 1,040,000, a node listed 106,000 to 118,000 per second and watched 89,000 to 128,000, against 64,000 and 74,000
  now. Those runs were not alternated, and the new one shared its machine at a load average of 70 to 93, so the difference is no
  measure of the tree. The file has about the same size per decision. The rate of a rebuild was not measured again.

## Why the tree is our own

The promise is that any damage ends in a rebuild, and that an erased salt leaves the file. The libraries were judged from their source.

| Option | Why not |
|---|---|
| Harden bbolt 1.5.0 | It has no hook on reads, so a check at the start misses later damage. It falls back one transaction in silence. A fork means 7,500 lines |
| Pebble 2.1.7 | It ends the process on a failed commit or manifest write, so a full disk stops the node. It takes a corrupt manifest record for the end. A deleted salt stays until a compaction |
| Memory only | 600 bytes per decision, and five minutes per million at each start |

The file is derived data, so a defect of the tree loses nothing that a rebuild does not bring back.

## Traps

- A checksum inside its own page misses a page that has reverted. One that omits the padding misses an old salt there.
- `List` dropped a read error once it had some rows, and could read a file that was replaced after its wait. Both gave short lists.
- After a failed write of the header, the disk may hold either root. The pages of both stay reserved until a header is durable,
  so a full disk needs no reopening, and reads go on.
- A corrupt file is overwritten before it is removed. So is one from which an erased row cannot be deleted, as on a full disk.
- A sector can revert long after it was zeroed, so a pass reads all nodes and free pages from the device again and again.
- The eraser waited for the graph's recovery, which a full disk can prevent. It now needs only the own chain.

## Second reading

A model that had not written the tree read all of it and its crash tests. It followed separator keys after deletions, the reuse of pages after a
failed write or header, the overwriting of pages that a crash has left, a reverted header, and truncation, and found no defect. The crash test
interrupts each write and sync of four workloads, by a kill and by a power loss. Two properties are worth knowing: the header has no second
copy, so damage to it means a rebuild, and any read error counts as corruption, even a transient one.

## Tests

| Test | Shows |
|---|---|
| pagetree `TestTreeEqualsItsModel` | The file, read by a second decoder that shares no code, equals a map; no page is leaked |
| `TestCrashAtEveryWriteKeepsEachCompletedTransaction`, `TestFileStaysUsableAfterEveryFailedWrite` | A kill, a power loss or an error at each write and sync |
| `TestDamageToEverySectorIsDetectedOrHarmless` | Five kinds of damage to each sector, in an open file and at `Open` |
| decisions `TestDamageToAnyPageChangesNoAnswer`, `TestSaltThatReturnsToTheFileIsOverwritten`, `TestErasedDecisionLeavesTheFile` | Lists, watches and erasure |
| endtoend `TestDamagedDecisionStatesAreRebuiltAtARunningOrStoppedNode` | The same on real processes. It knows no file format, and fails with bbolt |
