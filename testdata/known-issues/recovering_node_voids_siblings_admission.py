"""A node that is recovering without its siblings stores no change of governors that voids their admission."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/api/apiserver", "TestRecoveringNodeStoresNoAmendmentThatVoidsASiblings", "has voided the admission"
)
