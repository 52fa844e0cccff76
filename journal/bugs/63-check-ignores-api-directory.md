# 63: `lace check` never read `api/`

**Found by** a model acting as tester.

**How it showed.** It passed a zeroed access log, which exists on no other node, and flipped bits in the indexes.

**Cause.** The check covered only the components of the core.

**Fix.** It parses each line of the access log, and verifies the checksums of the log's indexes, the reference index and the stored
states. A missing index, or one of an earlier release, passes, since the node builds it anew.

**Test.** endtoend `TestCheckWritesNothingAndReportsAZeroedLog`.

**Cost.** The check also reads those files.

**What remains.** Lines of the access log have no checksum, so a flipped bit that leaves valid JSON passes.
