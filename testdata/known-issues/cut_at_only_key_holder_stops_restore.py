"""A restore ends although the only node with the signing key has lost its link to one sibling."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/own/sequencer",
    "TestRestoreEndsBesideACutLinkAtTheOnlyNodeWithTheSigningKey",
    "only after the link's return",
)
