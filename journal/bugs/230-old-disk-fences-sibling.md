# 230: a process stopped for a predecessor whose clock was ahead

- **Found by** a model that ran the simulator. No real process has shown it.
- **How it showed.** A node raised the alarm `another process has started`, and signed nothing until its restart. No record was at
  risk.
- **Cause.** Incarnations are ordered by clock readings. A restore forgets the earlier processes, and a returning old disk named
  one whose clock was ahead (seeds 841669, 842474 and 845870 of f733e9d). In seed 840206 a wiped node's clock was behind by about
  its predecessor's uptime, which was the cost of the fix of [121](121-earlier-process-displaces-replacement.md).
- **Fix.** A hello carries the age of each incarnation, a duration, or 0 if the sender knows it only from a disk. A process gives
  up only to an incarnation with an age; before Raft starts, that age must also be less than its own. If both siblings name a
  higher incarnation without one, it reopens and recovers as a new process, which is as safe as a restart. While only one does,
  that sibling counts as cut off, so a replaced machine does not displace a successor that the other has seen.
- **Test.** simulator `TestDiskFromBeforeARestoreStopsNoSiblingWhoseClockWentBack`; cluster
  `TestWaitingProcessOutbidsOnlyThoseThatStartedBeforeIt`. The simulator's operator no longer restarts such a node.
- **Failed attempts.** Ignoring the incarnations on a disk of another history was rejected unbuilt: it changes the rules that the
  model checks.
- **Cost.** The reopening interrupts the node like a restart. A replaced machine takes its index back if it reaches both siblings
  after their restart and before its successor does; one of the two then raises the alarm.
