"""A member that restores a backup from before its inbox key approves no duplicate of a trade that it has settled."""

from go_test_helper import run_go_test

run_go_test("./internal/test/endtoend", "TestApprovalThatIsLostWithItsKeyIsNotRepeated", "has approved both")
