"""A node that starts without a free byte frees space, although its archive has a log from before a wipe."""

from go_test_helper import run_go_test

TEST_NAME = "TestFullNodeThatNoSiblingCountsFreesSpaceBesideAStaleArchive"
run_go_test("./internal/graph/replica", TEST_NAME, "has freed no space")
