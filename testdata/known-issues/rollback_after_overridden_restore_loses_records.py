"""Records survive a rollback after a restore on two nodes, before the third has been ready."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer",
    "TestOverriddenRestoreSurvivesARollbackBeforeAllAreReady",
    r"the acknowledged record of block \d+ is lost",
)
