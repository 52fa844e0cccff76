# One malformed frame disabled the limit on streams with invalid headers

**Found by** a model acting as tester, against the first form of [that limit](71-callers-without-a-token.md).

**How it showed.** Eight connections without a token each sent a malformed HEADERS frame with the highest stream ID, and then 13,000 invalid requests. The node grew to 1.2 GiB.

**Cause.** The port took a HEADERS frame with a lower ID for trailers. The server had skipped the malformed frame, and opened those streams.

**Fix.** Until a connection's first authorized call, every HEADERS frame counts.

**Test.** apiport `TestConnectionGetsFewAnswersToInvalidHeadersAndIsClosed` now starts with that frame.

**Cost.** Eight requests with trailers close a connection that has had no token. Neither gRPC nor Connect sends any.
