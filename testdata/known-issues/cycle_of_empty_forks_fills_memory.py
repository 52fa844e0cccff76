"""The memory of a stored group of forks is in proportion to its bytes."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/blockstore", "TestGroupOfEmptyForkBlocksTakesLittleMemory", "of memory")
