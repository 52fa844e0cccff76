# 153: one `Erase` of large records stopped appends and delayed later erasures

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After an `Erase` of 300 records of 4 MiB, no append succeeded for 10 s on three ready nodes. On a slow disk,
  a small record that was erased next stayed for 78 s.
- **Cause.** Overwrites had one queue. A checkpoint waited for all of it, and the application of entries waited for the
  checkpoint.
- **Fix.** Erasures of 16 KiB or more have their own queue, smallest first, which takes what the others leave of each write. A
  checkpoint lists them instead of waiting, and the next process's erasure check and scrub finish them.
- **Test.** sequencer `TestLargeErasureDelaysNeitherAppendsNorASmallErasure`, with a power loss in the middle.
- **Failed attempts.** Rejected: refusing a call beyond a size. It would break valid calls, and splitting them overwrites nothing
  sooner.
- **Cost.** None measured. One call can still name more content than a disk overwrites in 60 s, up to 16 GiB.
