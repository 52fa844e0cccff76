"""In the simulator, a first start at mixed versions ends although one disk is wiped and then rolled back."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestFirstStartEndsBesideANodeThatItsSiblingsTakeForReplaced", "is not ready")
