# 1112: a node whose ticks were all late kept a source that sent nothing

- **Found by** a second reader, with eight patterns of stalls at a tailing node and six faults beside it.
- **How it showed.** When the source's fsync hung or its disk was full, the organization exposed nothing for up to 6.6 s at a time, for as long as the fault lasted. Only hedges gave a block its second holder.
- **Cause.** A late tick did not check the source's timeout, since packs may wait in the socket. On a node that stalls for longer than its tick interval, nearly every tick is late. The third node reports only overdue frames, and such a source still sends them.
- **Fix.** A late tick extends the timeout by its lateness and 1 s. The longest wait is then 1.7 to 3.2 s.
  With 100 ms in place of that second it was 0.8 to 1.5 s. That came after the final measurements had begun, and could have changed them, so it was not taken.
- **Test.** `TestNodeWhoseTicksAreAllLateLeavesASourceWhoseFsyncHangs`: 4.4 s without the fix.
