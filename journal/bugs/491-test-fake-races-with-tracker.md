# 491: the API's tests failed now and then under the race detector (a defect of the tests)

- **Found by** a model that reviewed changed tests. The tests of bugs 404 and 412 had caused it.
- **How it showed.** Eight runs of apiserver's tests with `-race` on a busy machine reported data races.
- **Cause.** The fake sequencer read its records, and a flag, on the decision tracker's goroutine while a test wrote them.
- **Fix.** The tracker's filters match before the records are counted, and the flag is atomic.
- **Test.** `go test -race -short -count=8 ./internal/api/apiserver`.
- **Failed attempts.** None.
- **Cost.** None.
