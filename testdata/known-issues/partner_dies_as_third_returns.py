"""In the simulator, two nodes append although one has promised to the third, which dies before its release."""

from go_test_helper import run_go_test

run_go_test("./internal/test/simulator", "TestTwoNodesAppendIfAPartnerDiesJustAsTheThirdReturns", "a release from node")
