"""An expired trade takes a later deadline, also if a restore has lost the record of its approval."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/api/matching",
    "TestExpiredTradeWithALostApprovalTakesALaterDeadline",
    r"with other terms, deadline or notaries",
)
