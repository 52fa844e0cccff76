"""A block of a fork branch is found while the archive is away and its segment's local index is lost."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/blockstore", "TestLostIndexDuringAnOutageOfTheArchiveHidesNoForkBlock", "still late")
