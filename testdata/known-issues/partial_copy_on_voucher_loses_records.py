"""Records survive two rollbacks across a restore, the first to a partial copy that starts on a voucher."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer",
    "TestPartialCopyThatStartsOnAVoucherLosesNoRecord",
    r"the acknowledged record of block \d+ is lost",
)
