"""In the simulator, a node on one small core takes a backlog of 13 million blocks within 10 s, at a smaller scale."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestBacklogOfADayIsTakenInTimeOnOneCore", "the backlog did not happen within")
