# 212: a node died when the reader of its log exited

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace node 2>&1 | collector`: after the collector's exit, the next log line ended the node without a message.
- **Cause.** Go ends a process that gets `EPIPE` on its standard error.
- **Fix.** `lace node` ignores `SIGPIPE`, and drops the lines.
- **Test.** endtoend `TestNodeOutlivesTheReaderOfItsLog`.
- **Failed attempts.** None.
- **Cost.** None.
