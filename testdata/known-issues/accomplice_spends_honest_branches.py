"""An accomplice cannot make an honest member's references to one chain cost a branch each."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/ancestry", "TestAccompliceCannotSpendAnHonestMembersBranches", "is deferred")
