"""Erased content that returns with a reverted sector of a long log is overwritten again within 60 s."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer", "TestSectorOfALongLogThatRevertsLateIsOverwrittenWithinAMinute", "holds .payload"
)
