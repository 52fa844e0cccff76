"""Records survive two rollbacks across a restore, the first to a partial copy that starts on an override."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer",
    "TestPartialCopyThatStartsOnAnOverrideLosesNoRecord",
    r"the acknowledged record of block \d+ is lost",
)
