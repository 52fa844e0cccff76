# Callers without a token took every stream, every connection, or gigabytes (bugs 71, 72 and 73)

**Found by** a model acting as tester, with real processes.

**How it showed.** `/readyz` passed in all three cases.

- 71: one HTTP/2 connection opened 600 `StreamAppend` calls and granted no window for their refusals. Appends and watches then failed.
- 72: eight connections requested a console file 13,000 times each and read nothing. The node grew to 2.2 GiB.
- 73: 1,024 connections sent the headers of a call and no body, and kept the port full.

**Cause.** A call took its slot before its token was checked. Refusals and the console had no deadline and no limit, and any request made
its connection count as busy.

**Fix.** The token is checked before admission. Whatever has no accepted token passes `apiport.ServeAnonymous`: 1,024 requests at a time,
5 s each. A full budget closes the connection that holds the most of it, since a deadline does not end a stream whose socket is blocked. A full
port closes connections by their last *authorized* call, and the oldest one that never had any once those are a quarter of the port.

net/http answers invalid or oversized HTTP/2 headers itself, before any handler, so those streams escaped the budget. The port now completes the TLS handshake and reads
the frame headers of a connection until its first authorized call. It closes one on which eight streams have not reached the handler.

**Tests.** apiserver `TestRefusedCallHoldsNoSlotWhileItsErrorIsWritten`, node `TestUnreadResponsesWithoutATokenAreReset`, and apiport's `anonymous_test.go`.

**Rejected.** Deadlines alone: a caller that reconnects, or repeats a request every few seconds, would keep the port as before.

**Cost.** A request without a token that takes over 5 s fails. A refusal closes its HTTP/1.1 connection.
