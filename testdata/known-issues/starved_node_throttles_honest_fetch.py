"""A node that lacks CPU time does not pause an honest member's fetch by hash."""

from go_test_helper import run_go_test

run_go_test("./internal/graph/replica", "TestStarvedNodeWalksThroughAnHonestPastWithoutPauses", "starved loop")
