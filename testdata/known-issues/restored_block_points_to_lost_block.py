"""A restored organization publishes its chain, although only its lost graph held a block that the chain points to."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator",
    "TestRestoredChainIsPublishedAlthoughOnlyTheLostGraphHeldItsTarget",
    "the publication of the own blocks",
)
