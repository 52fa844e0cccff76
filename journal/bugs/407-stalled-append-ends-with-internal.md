# 407 and 409: a stalled gRPC call ended with `internal`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A client received nothing for 8 s during 600 batches. Up to 185 stored ones ended with `internal`, which
  states that nothing is stored (407). A slow watch ended alike when its node stopped, so its client did not fail over (409).
- **Cause.** Write deadlines reset an HTTP/2 stream. The fix of bug 154 had replaced only that of an interrupted write, and not
  that of a response's end, of a refusal or of a stop.
- **Fix.** No write has a write deadline. Its response is flushed before its handler returns, and it loses its connection where
  the deadline would have passed. So does any call with a token when its node stops. A read that is evicted or blocked is still
  reset. net/http offers only INTERNAL_ERROR for that, so the port replaces the code by REFUSED_STREAM in the outgoing frames. It is
  the only code that gRPC reports as `UNAVAILABLE`. RFC 9113 reserves it for unprocessed requests, so that clients can repeat them,
  which is safe for a read. The one other source of such a reset is a handler's panic, after which a connection keeps the codes.
- **Test.** apiport `TestBlockedResponseEndsItsConnectionOnlyForAWriteOrAStop`, `TestOnlyResetCodesAreTranslatedAtAnyWriteSize` and
  `TestPanicOfAHandlerIsNotReportedAsARefusedStream`; the tester's two scripts, and 40 stalled reads of 1 MB by Python's gRPC client.
- **Failed attempts.** Closing the connection of every blocked gRPC read caused bug 420. The request's context cannot tell when a
  response is complete: net/http cancels it before the last write.
- **Cost.** The connection's other calls end too, and must be repeated. A unary write without gRPC takes one more HTTP/2 frame.
  A client can repeat a reset read by itself, which the access log then records twice.
