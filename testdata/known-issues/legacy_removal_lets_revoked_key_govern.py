"""After an earlier release's removal of a governor, its key and half of the others cannot revoke a member."""

from go_test_helper import run_go_test

run_go_test(
    "./roster",
    "TestKeyThatAnEarlierReleaseHasRevokedCannotCompleteARevocation",
    r"revoked members are \[0 4\]",
)
