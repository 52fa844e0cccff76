# 420: reads on a slow gRPC channel excluded its appends

- **Found by** a model that acted as a tester, on real processes. The fix of bug 409 had caused it.
- **How it showed.** With 128 reads of 250 kB on a line of 20 Mbit/s, the node closed the connection about every 4 s, and 8 of 9
  appends failed.
- **Cause.** An evicted gRPC read had 1 s to send the rest of its message and its error, or lost the connection.
- **Fix.** A read loses only its stream again, unless the node stops.
- **Test.** apiport `TestBlockedResponseEndsItsConnectionOnlyForAWriteOrAStop`.
- **Failed attempts.** None.
- **Cost.** That part of bug 409 was open again, until the port [replaced the reset's code](407-stalled-append-ends-with-internal.md).
