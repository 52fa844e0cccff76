"""The check of an intact snapshot passes if its node merges an archived segment during the check."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/graph/blockstore",
    "TestCheckAcceptsASnapshotWhoseArchivedSegmentIsMergedDuringTheCheck",
    "Check rejects an intact snapshot",
)
