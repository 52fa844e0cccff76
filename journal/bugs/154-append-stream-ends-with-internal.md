# A gRPC append stream ended with `internal` although its batches were stored

**Found by** a model acting as tester, with a gRPC client beside real processes.

**How it showed.** A client paused before it read its receipts, and the node evicted the call or stopped. 21 batches were stored and 13 answered, and the stream ended
with `internal`, which states that the others stored nothing.

**Cause.** A write deadline ended the blocked write. Go's HTTP/2 server then resets the stream with `INTERNAL_ERROR`, and the intended `unavailable` never leaves.

**Fix.** A call that may write, and has not sent its error a second after its interruption, loses its connection. gRPC reports that as `UNAVAILABLE`.

**Test.** apiport `TestInterruptedAppendWhoseResponseIsBlockedLosesItsConnection`.

**Cost.** The connection's other calls end too, and must be repeated.
