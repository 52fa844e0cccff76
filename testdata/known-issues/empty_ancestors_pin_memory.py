"""The memory of a walk through ancestors is in proportion to the bytes of its replies."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/ancestry", "TestEmptyAncestorsTakeLittleMemory", "of memory")
