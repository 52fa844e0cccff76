"""`lace restore` keeps no signature of an own block that no other member points to, also at the end of a merged range."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/graph/blockstore", "TestCopyOmitsTheUnwitnessedEndOfAMergedRange", "the copy keeps the signature"
)
