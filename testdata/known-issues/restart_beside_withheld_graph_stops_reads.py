"""A node becomes ready after a restart beside a resumed machine from before a restore, which withholds its graph."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator", "TestNodeRestartsBesideAResumedProcessThatWithholdsItsGraph", "node is not ready"
)
