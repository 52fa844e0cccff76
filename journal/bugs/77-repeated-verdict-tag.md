# One party hung its counterparty's lists by repeating a tag

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** A party signed 50,000 blocks with 64 copies of its verdict's tag, for a closed decision. `ListDecisions` gave no response within 30 s, at every call.

**Cause.** Each list looks up the late answers of closed decisions. The index returned all 3.2 million matches, and the list read each, without a cache and without
checking its context.

**Fix.** The index returns pages. A lookup with more matches than keys goes through the cache of searches, which stops at an unforked member's first verdict and keeps
its position after each page.

**Test.** decisions `TestRepeatedTagIsNotReadAgainByEachList`.

**Rejected by argument.** Tags that match only the index's 63 bits are no verdict, so the search cannot stop at them. Ignoring a member after some such matches would give
different states at nodes that saw its verdict live. Hashing the tag for the key would rebuild every node's index. So they are read once after each start.

**Cost.** A page of a list with such a decision takes one query per row.
