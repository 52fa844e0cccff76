# A member on a slow line never caught up

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** At 4 Mbit/s, a member received 75 MB for a gap of 14 MB, and progress ended at 300,000 of 400,000 blocks.
- **Cause.** A pack holds whole groups of up to 4 MiB, and only a stored pack was progress. All three nodes hedged to a further
  peer every 300 ms, each of which sent the same group over the same line, and each fetch timed out before its pack was complete.
- **Fix.** Packs travel in fragments under credit. A fragment is progress for the timeout, also one of a cancelled fetch that
  still occupies the line, and a cancelled fetch costs only its window. Beside a transfer, at the node or at its sibling, a hedge
  is a trial of 2 s with a small window, and failed trials back off. A fetch gets its full window only after the siblings have
  settled which of them fetches.
- **Test.** `TestBacklogOfLargeGroupsCrossesASlowLineAboutOnce`. `TestSourcesThatTrickleFragmentsDelayABacklogOnlyBriefly` guards
  the other side.
- **Failed attempts.** Counting a source as transferring for only 3 s after a fragment: at 1 Mbit/s the trials themselves made
  longer pauses, and full hedges started. Counting bytes in the transport was rejected, since a hedge would still cost a whole
  group.
- **Cost.** One message type and one flag. The server copies each pack once more. A first window is 1 MiB for 100 ms. Each further
  dishonest peer that sends fragments slowly can delay a backlog by one trial interval, of 2 to 32 s; gaps below 4,096 blocks
  hedge as before.
- **Bytes on the line**, in one run each on a busy machine, from the end of the partition until the last block, with TCP and TLS.
  At 4 Mbit/s with 3 peers, gaps of 3.4, 6.8, 14 and 27 MB took 12, 12, 27 and 35 MB: the gap, and 5 to 13 MB that do not grow with
  it. The gap of 14 MB took 18 MB at 8 Mbit/s with 6 peers, and 42 MB at 16 Mbit/s with 10. Where the slow member itself was cut
  off, which worked before too, it took 19 MB against the third release's 25 MB. So the fix's own bytes are below the runs' spread.
