# 455: ancestor replies of empty blocks pin 550 MiB (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One member answered a walk with 8 MB of empty blocks, and kept the fetch open. The node held 570 to 590 MiB, and its collector ran without pause. Each such neighbor adds as much: seven took 3.9 GiB.
- **Cause.** The walk bounds its memory by encoded bytes. An empty block is 1 byte there, and about 70 in the hashes and the index. By the code, a waiting pack of empty blocks has the same ratio.
- **Fix.** None.
- **Test.** `testdata/known-issues/empty_ancestors_pin_memory.py`.
- **Failed attempts.** On paper:
  - Counting each block as 33 bytes. A group limits only its bytes, so a cycle of ranges in an honest block's past can have 4 million blocks. It would no longer fit, and that chain would stop for good.
  - The same, with a return to bytes once a checkpoint repeats. A member can cause that with a cycle of its own range and an honest tip.
  - Dropping the ranges that no request has led to. A linked chain of empty blocks costs the same.
- **What would work.** Packs and walks that keep only each range's ends, and hash it again on demand; or a limit on the blocks of a group, which changes what a stored log may hold.
