# 288: behind nginx, a page that was cut off passed for complete

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node's connection ended during a page. `lace list` exited with 0, and stored a cursor past up to 1,187
  blocks that it had not printed.
  Behind HAProxy, a response that was cut after its headers was an empty success.
- **Cause.** A large unary response had no `Content-Length`. nginx speaks HTTP/1.0 to the node by default, where the close ends
  the body, and a binary message that is cut between two fields is valid.
- **Fix.** Every binary unary response states its length. JSON, streams and gRPC detect a cut by their own syntax.
- **Test.** apiserver `TestBinaryUnaryResponseStatesItsLength`; the tester's script.
- **Failed attempts.** None.
- **Cost.** One header.
