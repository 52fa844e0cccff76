# 258: a corrected clock made a replaced node take its predecessor for a clone

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node started with an empty disk and a clock that was a day behind. The clock was corrected before its first
  link opened, and it raised the alarm `another process has started`.
- **Cause.** Its predecessor's incarnation lay between its own and the corrected present, and so counted as a later start.
- **Fix.** That of [230](230-old-disk-fences-sibling.md): the siblings tell the predecessor's age, a duration on their monotonic
  clocks.
- **Test.** cluster `TestWaitingProcessOutbidsOnlyThoseThatStartedBeforeIt`.
- **Failed attempts.** None.
- **Cost.** None.
