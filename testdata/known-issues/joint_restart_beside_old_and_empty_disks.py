"""Two nodes continue after a joint restart in which one disk is empty, and the third node's is from before a restore."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator",
    "TestJointRestartWithAnEmptyAndAnOldDiskContinuesOnceThatIsEmptied",
    "the service of reads did not happen",
)
