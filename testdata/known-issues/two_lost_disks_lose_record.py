"""An acknowledged record survives the loss of two disks while the third node is cut off."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestRecordSurvivesTheLossOfTwoDisks", "does not expose")
