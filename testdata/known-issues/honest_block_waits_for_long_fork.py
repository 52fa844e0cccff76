"""The round trips for an honest block do not grow with the forks in its past."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/ancestry", "TestRoundTripsDoNotGrowWithTheForksInAnHonestBlocksPast", "round trips")
