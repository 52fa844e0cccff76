"""A node lists its decisions while it rebuilds their states."""

from go_test_helper import run_go_test

run_go_test("./internal/api/decisions", "TestListIsServedDuringARebuild", "has not yet caught up")
