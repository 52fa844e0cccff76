"""In the simulator, a node catches up within 10 s although its packs need many forks from the archive."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestNodeCatchesUpInTimeBesideManyArchivedForks", "does not expose")
