"""Two siblings that store one long past at the same time charge its sponsor once."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/graph/quota", "TestBytesAndDirectBranchesThatTwoSiblingsStoreAheadAreCountedOnce", "has charged"
)
