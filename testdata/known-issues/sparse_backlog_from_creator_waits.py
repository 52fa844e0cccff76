"""A backlog of one-block ranges arrives at once at a node that reaches only its creator."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/ancestry", "TestSparseBacklogFromItsOwnCreatorArrivesAtOnce", "is deferred")
