# 702: a returning caller's watch stayed silent at a stale node

- **Found by** a model acting as a tester, with `lacecheck` and the fault `long-pause-and-rollback`.
- **Symptom.** A frontier watch was silent for 3.4 s at a node that was neither current nor advancing.
- **Cause.** A stream that followed a refusal got 3 s of silence instead of 1 s, for its whole life. The mark was meant for the barrier of its start.
- **Fix.** The mark ends with the first response, and changes no rule of silence. The barrier's 3 s without progress count from the request.
- **Test.** `TestLaggingNodeRefusesAStreamEarlyAndServesItsReturningCaller`.
- **Cost.** A node whose fsyncs are over 1 s apart ends the stream, and the next one waits for the node's lag again.
