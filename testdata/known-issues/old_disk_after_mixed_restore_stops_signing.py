"""In the simulator, a disk from before a restore at mixed protocol versions stops neither of its siblings."""

from go_test_helper import run_go_test

run_go_test(
    "./internal/test/simulator", "TestDiskFromBeforeARestoreAtMixedVersionsStopsNoSibling", "signing has stopped"
)
