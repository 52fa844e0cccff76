"""Usage: print_stages.py DATA_DIRECTORY LOG_FILE FROM_SECOND TO_SECOND

Prints how long the appends of a lacebench run stay in each stage, summed over its nodes.
"""

import re
import sys
import time
import tomllib
import urllib.request
from collections import Counter
from pathlib import Path

SAMPLE = re.compile(r'lace_stage_duration_seconds_(\w+)\{stage="(append\w*|own_sync)"(?:,le="(.*)")?\} (.*)')
BOUNDS = ["0.002", "0.004", "0.008", "0.016"]


def read_samples(directory: Path) -> Counter[tuple[str, str]]:
    samples: Counter[tuple[str, str]] = Counter()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path in directory.glob("**/setup/organization-*/node-*/node.toml"):
        address = tomllib.loads(path.read_text())["monitoring"]["listen"]
        for kind, stage, bound, value in SAMPLE.findall(opener.open(f"http://{address}/metrics").read().decode()):
            samples[stage, bound or kind] += round(float(value) * 1e6)
    return samples


def main() -> None:
    directory, log = Path(sys.argv[1]), Path(sys.argv[2])
    while not log.exists() or "running" not in log.read_text():
        time.sleep(0.2)
    time.sleep(float(sys.argv[3]))
    first = read_samples(directory)
    time.sleep(float(sys.argv[4]) - float(sys.argv[3]))
    samples = read_samples(directory) - first
    print("stage, count, mean ms, % over 2, 4, 8, 16 ms")
    for stage in sorted(stage for stage, kind in samples if kind == "count"):
        count = samples[stage, "count"]
        shares = " ".join(f"{100 - 100 * samples[stage, bound] / count:.2f}" for bound in BOUNDS)
        print(stage, round(count / 1e6), f"{1000 * samples[stage, 'sum'] / count:.2f}", shares)


main()
