# 830: a stall within a step feigned a queue on every link

- **Found by** a benchmark of the hedges: in one run of eight, one node received half of all blocks twice.
- **Symptom.** For 10 to 20 s, a node's links seem delayed by the length of one earlier stall. Above 200 ms it can take them for
  congested, suspend its subscriptions and halve its speed. The fourth release has the same code.
- **Cause.** A step took the time once, before it read its links. A frame that was sent during a stall of that step then had a
  negative transit time, which became the link's base.
- **Fix.** A `Clock` is compared with the time at which it is handled.
- **Test.** `TestStallWithinAStepLeavesNoFalseQueueOnTheLinks`. The run itself was not reproduced in eight further attempts, so this
  cause is inferred from the code.
