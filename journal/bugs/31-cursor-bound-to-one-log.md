# 31: a cursor beyond 4,096 heads ended with one node's log

- **Found by** the models that develop the project.
- **How it showed.** Such a cursor names a position in one node's log. After a wipe of that node it was refused for good, and a
  reader had to start again with all blocks of all members.
- **Cause.** A cursor that is exact on each node must name every head. A forker can create any number of them, and a cursor's size
  is bounded.
- **Fix.** Once all three nodes state that they lack that log, the node drops the position and keeps the other heads. It sends the
  forked creators' blocks again with `may_repeat`. The cursor remembers those creators, since a wiped node can receive a delivered
  fork at any later time.
- **Test.** `TestCursorOfALogThatNoNodeHasRepeatsOnlyTheForkedCreator`.
- **Failed attempts.** None. A flag on the response was rejected, since the client's iterator and the command line pass on single
  blocks.
- **Cost.** A reader that ignores the flag gets a convicted member's blocks twice, where it got an error. Each block in JSON has
  one more field.
