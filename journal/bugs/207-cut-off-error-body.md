# 207: an error whose body was cut off got a wrong, final code

- **Found by** a model that ran the tests on an overloaded machine.
- **How it showed.** `TestEveryMethodLeavesANodeWhoseDiskHangs` failed with `internal: 400 Bad Request`. A `not_found` would have
  been `unimplemented`.
- **Cause.** If a connection fails between an error's headers and its body, Connect derives a code from the HTTP status and drops
  the cause, so the client did not retry.
- **Fix.** The client's transport reads an error's body before it returns the response. A failure is then one of the connection.
- **Test.** `TestErrorWhoseBodyIsCutOffIsRetried`.
- **Failed attempts.** None.
- **Cost.** None.
