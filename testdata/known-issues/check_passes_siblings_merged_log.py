"""The check reports an archive that has a sibling's merged log of the same blocks."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/graph/blockstore",
    "TestCheckReportsASiblingsMergedLogInTheArchive",
    "Check accepts a sibling's merged log",
)
