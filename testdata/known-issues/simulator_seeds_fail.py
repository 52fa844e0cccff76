"""The simulator keeps every promise with these seeds. A change to the code can give a seed other faults."""

import subprocess
import sys

# 847179 repairs too slowly.
SEEDS = (847179,)

failed_seeds = []
for seed in SEEDS:
    command = ["go", "test", "./internal/test/simulator", "-run", "TestSeeds$", "-seed", str(seed), "-seeds", "1"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if f"seed {seed} at" in result.stdout:
        failed_seeds.append(seed)
    elif result.returncode != 0:
        print(result.stdout, result.stderr)
        sys.exit(2)
print(f"failing seeds: {failed_seeds}")
sys.exit(1 if failed_seeds else 0)
