# 407 and 409: a stalled gRPC call ended with `internal` (409 is fixed in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A client received nothing for 8 s during 600 batches. Up to 185 stored ones ended with `internal`, which
  states that nothing is stored (407). A slow watch ended alike when its node stopped, so its client did not fail over (409).
- **Cause.** Write deadlines reset an HTTP/2 stream. The fix of bug 154 had replaced only that of an interrupted write, and not
  that of a response's end, of a refusal or of a stop.
- **Fix.** No write has a write deadline. Its response is flushed before its handler returns, and it loses its connection where
  the deadline would have passed. So does any call with a token when its node stops. A read that is evicted or blocked is still
  reset, since net/http offers no other code.
- **Test.** apiport `TestBlockedResponseEndsItsConnectionOnlyForAWriteOrAStop`; the tester's two scripts; the known issue
  `evicted_grpc_read_ends_with_internal.py`.
- **Failed attempts.** Closing the connection of every blocked gRPC read caused bug 420. The request's context cannot tell when a
  response is complete: net/http cancels it before the last write.
- **Cost.** The connection's other calls end too, and must be repeated. A unary write without gRPC takes one more HTTP/2 frame.
