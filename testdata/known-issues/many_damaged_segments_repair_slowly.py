"""In the simulator, a node with 32 damaged segments and a disk of 100 ms per operation is ready within 10 s."""

import subprocess
import sys

command = ["go", "test", "./internal/test/simulator", "-run", "TestManyDamagedSegments", "-known-issues"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
waits = [line.strip() for line in result.stdout.splitlines() if "damaged segments" in line]
if result.returncode != 0 and not waits:
    print(result.stdout, result.stderr)
    sys.exit(2)
print(*waits)
sys.exit(result.returncode)
