# A returning organization never got an honest history of several quotas

**Found by** a model acting as tester, with real processes. It was a regression of the fix of [bug 66](66-ancestor-reply-exhausts-memory.md).

**How it showed.** With a history of 2.6 bases or more and one peer, all three nodes stopped at about 2 bases, and requested the same ancestors again and again.

**Cause.** One merged range of a third member formed a cycle with the rest of the history, too large for the walk's memory, so the walk never found it oversized. Before, it escaped
because that range's blocks also arrived one by one. The new cache of failed lookups hid them.

**Fix.** A failed lookup is repeated once the creator's main branch has grown to the block, and after each checkpoint. A walk that returns to an earlier checkpoint drops
the pack, as for an oversized cycle, so it no longer depends on other traffic.

The same tester found that an honest member's holder lookups on a slow disk overdrew its time budget. They are no longer charged: each link runs one at a time, off the loop.
A stored range now also earns a refund of 200 µs, for histories of small ranges.

**Test.** ancestry `TestWalkEndsAlthoughAMergedRangeFormsACycleBeyondItsMemory`.

**Cost.** A member can keep one lookup job per link running.
