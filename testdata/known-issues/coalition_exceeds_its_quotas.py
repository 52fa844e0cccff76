"""A forker and an importer make a node store at most their two quotas."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/ancestry", "TestForkerAndImporterCostAtMostTheirTwoQuotas", "bytes of forks")
