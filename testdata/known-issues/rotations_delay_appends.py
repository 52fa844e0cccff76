"""In the simulator, appends resume within 10 s after many key rotations under a small quota."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestAppendsResumeInTimeAfterManyKeyRotations", "is not acknowledged")
