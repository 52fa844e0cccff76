#!/usr/bin/env python3
"""Print what one append costs each node of a devnet whose nodes are pinned to one core each.

Usage: measure.py BINARY_DIRECTORY FIRST_CORE RATE...   (a rate of 0 is 256 closed-loop callers)
"""

import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

WARMUP_S, DURATION_S = 2, 5


def read_counters(node: dict[str, str]) -> list[float]:
    """Return CPU microseconds, context switches, write calls and fsyncs."""
    cpu = switches = 0.0
    for path in glob.glob(f"/proc/{node['pid']}/task/*/schedstat"):
        with open(path) as file:
            fields = file.read().split()
        cpu += int(fields[0]) / 1000
        switches += int(fields[2])
    with open(f"/proc/{node['pid']}/io") as file:
        writes = float(re.findall(r"syscw: (\d+)", file.read())[0])
    metrics = urllib.request.urlopen(node["monitoring_url"] + "/metrics").read().decode()
    syncs = sum(map(float, re.findall(r"^lace_\w*fsync\w*_count\S* (\S+)", metrics, re.M)))
    return [cpu, switches, writes, syncs]


def measure_rate(binaries: str, organization: dict, core: int, rate: str) -> None:  # type: ignore[type-arg]
    command = ["taskset", "-c", str(core), f"{binaries}/lacebench", "append", "--json", "--poisson", "--rate", rate]
    command += ["--profile", organization["profile"], "--duration", f"{DURATION_S}s", "--verify-every", "1000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        time.sleep(WARMUP_S)
        start, before = time.time(), [read_counters(node) for node in organization["nodes"]]
        time.sleep(DURATION_S - 0.2)
        elapsed, after = time.time() - start, [read_counters(node) for node in organization["nodes"]]
        result = json.loads(load.communicate()[0])
    count = result["appends_per_s"] * elapsed
    pairs = zip(before, after, strict=True)
    costs = sorted(([(b - a) / count for a, b in zip(*pair, strict=True)] for pair in pairs), reverse=True)
    cells = " | ".join("{:5.0f} us {:5.2f} switches {:4.2f} writes {:4.2f} fsyncs".format(*cost) for cost in costs)
    latency = result["ack_ms"]
    print(f"{result['appends_per_s']:6.0f}/s p50 {latency['p50']:5.1f} p99 {latency['p99']:5.1f} | {cells}")


def main() -> None:
    binaries, first_core = sys.argv[1], int(sys.argv[2])
    with tempfile.TemporaryDirectory() as directory:
        command = [f"{binaries}/lace", "devnet", "--organizations", "1", "--directory", directory]
        environment = {**os.environ, "GOMAXPROCS": "1"}
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as devnet:
            try:
                while not os.path.exists(f"{directory}/devnet.json") and devnet.poll() is None:
                    time.sleep(0.1)
                with open(f"{directory}/devnet.json") as file:
                    organization = json.load(file)["organizations"][0]
                for index, node in enumerate(organization["nodes"]):
                    pin = ["taskset", "-apc", str(first_core + index), str(node["pid"])]
                    subprocess.run(pin, check=True, stdout=subprocess.DEVNULL)
                for rate in sys.argv[3:]:
                    measure_rate(binaries, organization, first_core + 3, rate)
            finally:
                devnet.terminate()


main()
