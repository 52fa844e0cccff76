# 1111: a backlog that waited for the archive never continued

- **Found by** a second reader, who let the disk of `TestBacklogThatExceedsTheDiskWaitsForTheArchive` stay small until the end.
- **How it showed.** With windows of 2 and 8 segments, 14 of 16 simulated catch-ups stopped for good, also without a fault. Most leaders reported that no sibling had verified a segment.
- **Cause.** Packs waited for the floor, but the floor can need a further pack. An archive segment has the writer's groups in the writer's order, and both its verifier and each floor need all of its blocks.
  A node that holds a part of one such group, and thereby exceeds its window, waited for itself. That takes a window of a few packs (4 MiB each), or logs whose orders differ by more than the window.
- **Fix.** A pack waits at most 4 s, while the disk has room for it and eight segments. All 16 catch-ups then end within 32 s. The price: while the store is away, a backlog takes up to 1 MiB/s per fetch until only that room is left.
- **Test.** `TestBacklogThatWaitsForTheArchiveEndsWithASmallWindow`.
