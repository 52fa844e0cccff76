# 223: beside a very slow disk, a restart stopped appends for minutes

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One follower's fsync took 4 to 35 s. A planned restart of a healthy node then took 31 s to over 200 s, and
  nearly every append failed meanwhile.
- **Cause.** The fix of bug 114 counted only the current write. Each write that returned made the slow node present again, which
  ended the pairing of the other two. It could even pair itself.
- **Fix.** Consecutive writes of 3 s or more add up, and a node with such a write does not pair. It rewrites its state until a
  write is fast, since paired siblings send it nothing to write.
- **Test.** sequencer `TestNodeRestartsBesideASiblingWhoseEveryWriteIsSlow`.
- **Failed attempts.** None.
- **Cost.** A slow disk gets one further write at a time until it recovers. A restart in the first 17 s of the slowness still
  waits for it.
