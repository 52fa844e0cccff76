"""A watch by a party's name sends a proposal that was imported before that party's readmission arrived."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/api/apiserver",
    "TestWatchByNameSendsAProposalImportedBeforeTheAdmission",
    "has skipped the imported proposal",
)
