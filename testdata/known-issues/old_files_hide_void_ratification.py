"""A governor whose files and proposal both name retired governors does not ratify a void revocation."""

from go_test_helper import run_go_test

run_go_test("./roster", "TestOldSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne", "void revocation is accepted")
