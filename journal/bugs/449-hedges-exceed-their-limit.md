# 449: concurrent reads exceeded the limit on hedges

- **Found by** the models that develop the project, in a failed run of CI.
- **How it showed.** `TestOverloadIsQueuedInTheClientAndNotMultiplied` counted two calls too many, in about 1 of 150 runs on a
  busy machine.
- **Cause.** A read compared the count of hedges with the limit, and raised it in a second step.
- **Fix.** One atomic addition does both.
- **Test.** That test, unchanged.
- **Failed attempts.** None.
- **Cost.** None.
