# 508: a stall of one second turned a refusal into `internal`

- **Found by** CI, in apiserver `TestEveryCallNeedsExactlyItsRight` under the race detector.
- **How it showed.** A gRPC call without a token got an HTTP/2 reset, and so `internal`, in place of `unauthenticated`. With
  pauses of the test process of 1.2 s, 44 of 240 runs failed.
- **Cause.** A refusal replaced the documented write deadline of 5 s by one of 1 s. A deadline also passes while the node itself
  does not run.
- **Fix.** A refusal has the timeout of any other response to its call. With the same pauses, none of 240 runs fails.
- **Test.** apiserver `TestRefusalHasTheDocumentedWriteTimeout`.
- **Failed attempts.** None.
- **Cost.** A refusal that its client does not read holds its stream for 5 s, as the end of any response does.
