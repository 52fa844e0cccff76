# 58: a leader that restarted during the signing alarm signed a published sequence

**Found by** a model acting as tester.

**How it showed.** All three nodes had the alarm `beyond the committed sequence`. The leader restarted while a client retried
an append, and returned a receipt for a second block at that sequence.

**Cause.** The alarm lives in memory, and alarmed siblings still answered that the chain was confirmed. A leader also ordered
blocks for the four ticks between storing an unknown own block and raising the alarm.

**Fix.** An alarmed node answers that the chain is unconfirmed, so the restarted node asks the peers and adopts the block. A
leader orders no block while its store is ahead of its chain. That test is not part of `maySign`: a follower's store can be
ahead of its chain in normal operation, and its receipts must not fail.

**Test.** sequencer `TestPublishedSequenceIsNotSignedAgainAroundTheAlarm`.

**Cost.** A node that restarts beside an alarmed sibling waits for half of the peers.
