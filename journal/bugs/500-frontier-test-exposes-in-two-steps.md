# 500: a test of the frontier watch raced with its own set-up (a defect of the test)

- **Found by** the models that develop the project, in a failed run of CI.
- **How it showed.** `TestCreatorWithoutASecondHolderDelaysNoOtherInAFrontierWatch` got the honest head alone, where it expected
  two heads in one response.
- **Cause.** It exposed the two ranges one after the other, and the watch rightly sent the first.
- **Fix.** It exposes them as one group. The assertions are unchanged.
- **Test.** That test.
- **Failed attempts.** None.
- **Cost.** None.
