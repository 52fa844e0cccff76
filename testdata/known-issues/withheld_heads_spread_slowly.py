"""In the simulator, 1,500 forks that one organization holds reach the others within 30 s."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestAnyNumberOfWithheldHeadsSpreadsInTime", "block sets differ")
