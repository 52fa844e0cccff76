# 362: `lace check` passed a truncated log after the clock had gone back

- **Found by** a model that acted as a tester, as a lead. It was reproduced in a unit test only.
- **How it showed.** A log that lacked own blocks passed if the clock had gone back between the first and the last of them.
- **Cause.** The limit of 5 s for a follower's lag accepted every negative interval.
- **Fix.** It applies to the interval's magnitude. A step forward can only add a report, which is true: the log lacks those
  blocks.
- **Test.** core `TestLogThatLacksOwnBlocksIsAProblemUnlessTheyWereStoredTogether`.
- **Failed attempts.** None.
- **Cost.** None. A step that cancels the interval to within 5 s still hides the gap.
