# 110: nodes acknowledged into a deleted `own/log`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `own/log` was unlinked at one running node after another, each time with all nodes ready and no repair
  pending. After a restart of all three, none of 387 acknowledged records was readable.
- **Cause.** Writes, reads and the scrub all use the open descriptor. Nothing compared it with the path.
- **Fix.** Each write, after its sync and before its acknowledgement, checks that the paths of `log` and `log.state` still name
  the open files. An idle node checks once a second. A mismatch is a storage failure, so the node reopens its directory and copies
  the log from its siblings. The indexes need no check, since a start rebuilds them.
- **Test.** sequencer `TestLogThatIsDeletedOrReplacedAtARunningNodeIsCopiedAgain` and `TestWriteToADeletedLogIsNotAcknowledged`.
- **Failed attempts.** The idle check first ran as a job off the loop. That needed more state, and the loop reads these files
  anyway. Its random delays also shifted two single-seed tests of message counts over their limits.
- **Cost.** Four `stat` calls per fsync of the log, off the event loop.
