# 111: a re-elected leader blocked content reads

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A leader was cut off for 3 s while it took appends, and later led again. `GetContent` and retries then timed
  out on three ready nodes, until new entries had made the log as long as the discarded tail.
- **Cause.** `announcedIndex` only grew, and is part of the read index. It named an entry of a tail that another leader had
  discarded.
- **Fix.** Each change of leader resets it. The first entry of a term covers whatever earlier terms committed. The other per-term
  state (`followerState`, the batcher, the barriers) was already reset there.
- **Test.** sequencer `TestReelectedLeaderServesReadsAfterItsTailWasDiscarded`.
- **Failed attempts.** None.
- **Cost.** None.
