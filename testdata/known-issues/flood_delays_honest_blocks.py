"""In the simulator, an honest block is visible within 500 ms after a reference to a flood."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestReferenceToAFloodDelaysNoLaterHonestBlock", "beside the flood")
