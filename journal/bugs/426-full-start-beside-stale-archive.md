# 426: a full node stayed closed beside an archive from before a wipe

- **Found by** a model that acted as a tester, on real processes. The fix of 390 had caused it.
- **How it showed.** A node started without a free byte, with segments that were due, and an archive that still had its
  predecessor's. It kept failing with `no space left on device`.
- **Cause.** No sibling counts a process that cannot write its record, and an uncounted process replaces no archived file. It
  cannot tell its predecessor's files from a successor's.
- **Fix.** The file `RESERVE-START` keeps 1 MiB after the reserve is released. A process that starts with under 256 KiB free takes
  that much, records itself, is counted, and then moves its segments. That also opens a node without an archive. After four such
  starts without space in between, or on a disk that was full before this release, the operator has to free a few bytes.
- **Test.** node `TestNodeStartsAfterAnotherProgramHasTakenTheReserve` and
  `TestNodeThatStartsWithoutSpaceReplacesAStaleArchivedSegment` (both need root), datadir
  `TestStartReserveServesSeveralStartsAndReturnsWithTheSpace`, and the tester's script.
- **Failed attempts.** On paper: replacing the file once no byte is free brings back 390 for a full old machine. Comparing
  modification times trusts two machines' clocks, and a merge renews the local one. Releasing space at each reopening would hand
  it all to a program that keeps writing.
- **Cost.** 1 MiB of disk.
- **What remains.** That fifth start: `fifth_start_without_space_stays_closed.py` in `testdata/known-issues` is expected to fail.
