"""In the simulator, an organization on a line of 4 Mbit/s takes four seconds of the peak rate within 10 s."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator", "TestBurstAtPeakRateCrossesASlowLineInTime", "the backlog did not happen within"
)
