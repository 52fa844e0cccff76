# 455: ancestor replies and packs of empty blocks pinned 550 MiB

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One member answered a walk with 8 MB of empty blocks, and kept the fetch open. The node held 570 to 590 MiB, and its collector ran without pause. Each such neighbor added as much: seven took 3.9 GiB. A waiting pack of 4 MB took the node to 565 MiB too.
- **Cause.** Walks and packs bound their memory by encoded bytes. An empty block without pointers is 1 byte there, and was about 70 in the hashes and the index.
  The gate had a related error: it did not count the hashes of a range's trimmed prefix, which made a pending range 15 times its counted size.
- **Fix.** The hash of such a block follows from its parent's ID. So a range that has mostly those keeps every 16th hash, and those around its other blocks. To find a block by hash,
  the index derives up to 15 successors until it meets a kept one, which is exact and does not depend on the number of ranges. A pack is sampled while it is decoded, and expanded once a quota has admitted it.
  No limit changes, so nothing new is refused. The gate copies the hashes that remain after a trim.
- **Test.** ancestry `TestEmptyAncestorsTakeLittleMemory` and pack `TestWaitingPackOfMinimalBlocksTakesLittleMemory`, with the others of both `minimal_blocks_test.go`; causal `TestOverlappingRangesKeepNoMoreMemoryThanTheGateCounts`.
  The tester's script now peaks at 139 MiB and takes 4 s of CPU time, against 583 MiB and 38 s. With seven neighbors it peaks at 414 MiB.
- **Failed attempts.** On paper:
  - Counting each block as 33 bytes. A group limits only its bytes, so a cycle of ranges in an honest block's past can have 4 million blocks. It would no longer fit, and that chain would stop for good.
  - The same, with a return to bytes once a checkpoint repeats. A member can cause that with a cycle of its own range and an honest tip.
  - Dropping the ranges that no request has led to. A linked chain of empty blocks costs the same.
  - Keeping only each range's ends. A lookup would hash every range of that creator which covers the sequence, and a neighbor can send 20,000 of those.
- **Cost.** A sampled range is hashed two to four times before it is stored. No honest member makes one. Verifying an honest pack took a median of 343 ns of CPU time per block, against 324,
  in ten alternating runs that each ranged from about 270 to 380. The catch-up workloads ran once each on 8 shared cores at a load of 80 to 200, where both versions miss the limit on acknowledgements:
  `catch-up-dense` took 9.9 s against 14.5, `catch-up-deep` 9.8 s against 10.7, and neither version completed `catch-up-sparse` in its 25 s.
