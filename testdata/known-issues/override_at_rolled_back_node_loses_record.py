"""An acknowledged record survives the overrides at a node whose disk was rolled back."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestRecordSurvivesAnOverrideAtARolledBackNode", "has forked")
