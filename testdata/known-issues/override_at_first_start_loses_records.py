"""Records survive the rollback of one of two nodes that have begun the first history without the third."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator",
    "TestOnlyLogWithRecordsOutlastsTwoFromBeforeTheFirstHistory",
    "P1: the content of",
)
