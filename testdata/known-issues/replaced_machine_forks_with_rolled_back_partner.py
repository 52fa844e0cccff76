"""A replaced machine that still runs signs no sequence again with its rolled-back partner."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestRecordSurvivesTheRollbackOfAReplacedMachinesPartner", "has forked")
