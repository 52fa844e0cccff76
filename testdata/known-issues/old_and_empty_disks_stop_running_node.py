"""A running node continues when one sibling starts with an empty disk, and the other with one from before a restore."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer",
    "TestDiskFromBeforeARestoreWinsNoElectionWithAnEmptyNode",
    "the running node is not ready",
)
