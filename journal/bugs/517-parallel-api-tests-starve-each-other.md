# 517: parallel tests of the API starved each other (a defect of the tests)

- **Found by** the models that develop the project, by pausing the test process for 1.5 s at random, under the race detector on a
  busy machine.
- **How it showed.** `TestAppendSucceedsBesideAllWaits` and three other tests of apiserver ran into timeouts, 8 times in 12 runs
  of the package.
- **Cause.** Fourteen tests take seconds of CPU time each, and ran beside all others. A read yields to every runnable goroutine of
  its process for up to 50 ms, so 4,096 reads could take minutes.
- **Fix.** Those tests run one after the other. Their loads, limits and assertions are unchanged. With the same pauses, 12 of 12
  runs pass.
- **Test.** The package itself.
- **Failed attempts.** None.
- **Cost.** The package takes about 40 s longer under the race detector.
