"""A pointer to an old block is compared with that block's whole hash."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/blockstore", "TestOldPointerIsComparedWithTheWholeHash", "for a held block")
