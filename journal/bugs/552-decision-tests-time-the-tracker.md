# 552: the tests of decisions failed if a step of the tracker took over 2 s

- **Found by** the models that develop the project, with pauses of the test process of 1 to 2 s under the race detector.
- **How it showed.** Two tests got `unavailable: node has not yet caught up with the member's decisions` from a list or a watch.
- **Cause.** The tests, not the product. A call waits at most 2 s for the stored states, so every test that lists decisions also timed
  the machine and its fsyncs.
- **Fix.** The limit is a field of the tracker. The fixture raises it to a minute, and the three tests that expect the error keep the 2 s.
- **Test.** The same tests under the same pauses.
- **Failed attempts.** At first nothing checked the field's initial value, as a model acting as tester showed by mutation. The fixture now does.
- **Cost.** None.
