# 63: `lace check` never read `api/`

**Found by** a model acting as tester.

**How it showed.** It passed a zeroed access log, which exists on no other node, and flipped bits in the indexes.

**Cause.** The check covered only the components of the core.

**Fix.** It parses each line of the access log, and verifies the checksums of the log's indexes, the reference index and the stored
states. A missing index, or one of an earlier release, passes, since the node builds it anew.

**Test.** endtoend `TestCheckWritesNothingAndReportsAZeroedLog`.

**Cost.** The check also reads those files.

**Second fix.** A flipped bit that left valid JSON still passed. Each line now ends with a member `crc32c`, so it stays one JSON object. A line
without it, from an earlier release, must have only known members, which catches damage to the member's name. `TestCheckReportsEveryFlippedBitAndNoTornLine`
flips each bit of two lines. It costs 20 bytes per line. The removal of a whole line is not detected.
