# 297: an abandoned erasure let a later one skip its check

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 278.
- **How it showed.** A client's timeout ended an `Erase` during its check. A proposal was then answered, and the same call erased
  it 20 s later, while open.
- **Cause.** Any end of the call saved the check's progress for a minute, although no retry followed.
- **Fix.** Only the node's own timeout, whose error asks for the retry, saves it, and for 10 s. Any other end drops it.
- **Test.** decisions `TestAbandonedCheckKeepsNoProgress`; the tester's script.
- **Failed attempts.** None.
- **Cost.** A check that a lost connection or a change of leader interrupts starts again.
