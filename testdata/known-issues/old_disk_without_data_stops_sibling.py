"""No node stops when a disk from before a restore returns, and no log has any data yet."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator", "TestOldDiskWithoutDataStopsNoSiblingAfterARestore", "lacks entries that this node has"
)
