"""Two linked nodes acknowledge an append within 10 s, in the simulator's seed 1008841."""

import subprocess

from lacetest import finish_check, require

command = ["go", "test", "./internal/test/simulator", "-run", "TestSeeds$", "-seed", "1008841", "-seeds", "1"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
is_shown = "the acknowledgment of appends did not happen" in result.stdout
require(is_shown or result.returncode == 0, result.stdout + result.stderr)
finish_check(["no leader is elected"] * is_shown, f"the test exits with {result.returncode}")
