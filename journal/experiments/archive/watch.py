"""Usage: watch.py DIRECTORY. Prints when the nodes become ready, the size of their graphs, and the CPU times."""

import re
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path


def get_readiness(address: str) -> str:
    try:
        with urllib.request.urlopen(f"http://{address}/readyz", timeout=1):
            return "ready"
    except urllib.error.HTTPError as error:
        return "failed " + " ".join(re.findall(r"failed (\w+)", error.read().decode()))
    except OSError:
        return "down"


def count_mib(directory: Path) -> int:
    try:
        return sum(path.stat().st_size for path in directory.rglob("*")) >> 20
    except OSError:
        return -1


def read_cpu_seconds() -> list[int]:
    """Returns the machine's user, nice, system, idle, iowait, irq, softirq and steal time."""
    return [int(ticks) // 100 for ticks in Path("/proc/stat").read_text().split()[1:9]]


def main() -> None:
    root = Path(sys.argv[1])
    while len(files := sorted(root.glob("lacebench-*/setup/organization-0/**/*node*.toml"))) < 3:
        time.sleep(0.2)
    time.sleep(0.2)
    addresses = [re.findall(r"\[monitoring\]\s+listen = '(.*)'", file.read_text())[0] for file in files]
    states, measured_at = [""] * len(addresses), 0.0
    while True:
        for index, address in enumerate(addresses):
            if (state := get_readiness(address)) != states[index]:
                states[index] = state
                print(f"{time.time():.3f} node {index} {state}", flush=True)
        if time.time() - measured_at > 5:
            measured_at = time.time()
            nodes = sorted(root.glob("lacebench-*/data/node-0-*"))
            sizes = [f"{count_mib(node / 'graph')}+{count_mib(node / 'api/references')}" for node in nodes]
            print(f"{measured_at:.3f} MiB", *sizes, flush=True)
            print(f"{measured_at:.3f} CPU", *read_cpu_seconds(), flush=True)
        time.sleep(0.025 if set(states) != {"ready"} else 0.25)


main()
