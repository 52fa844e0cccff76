#!/usr/bin/env python3
"""Print what one append costs each node of a devnet whose nodes are pinned to one core each.

Run it as root in a network namespace of its own. The nodes are printed by falling CPU time, so the leader comes first.
"""

import argparse
import contextlib
import glob
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

WARMUP_S = 2


def read_counters(node: dict[str, Any]) -> list[float]:
    """Return CPU microseconds, context switches, TCP segments sent and fsyncs."""
    cpu = switches = 0.0
    for path in glob.glob(f"/proc/{node['pid']}/task/*/schedstat"):
        with open(path) as file:
            fields = file.read().split()
        cpu += int(fields[0]) / 1000
        switches += int(fields[2])
    sockets = subprocess.check_output(["ss", "-tipHO"], text=True).splitlines()
    own_sockets = "\n".join(line for line in sockets if f"pid={node['pid']}," in line)
    segments = sum(map(float, re.findall(r" segs_out:(\d+)", own_sockets)))
    metrics = urllib.request.urlopen(node["monitoring_url"] + "/metrics").read().decode()
    syncs = sum(map(float, re.findall(r"^lace_\w*fsync\w*_count\S* (\S+)", metrics, re.M)))
    return [cpu, switches, segments, syncs]


def measure_rate(options: argparse.Namespace, organization: dict[str, Any], rate: str) -> None:
    command = ["taskset", "-c", str(options.first_core + 3), f"{options.binaries}/lacebench", "append", "--json"]
    command += ["--poisson", "--rate", rate, "--profile", organization["profile"], "--verify-every", "1000"]
    command += ["--duration", f"{options.duration}s"]
    nodes = organization["nodes"]
    large = [*command, "--rate", str(options.large_rate), "--payload-bytes", str(4 << 20), "--poisson=false"]
    large_load = subprocess.Popen(large, stdout=subprocess.PIPE) if options.large_rate else None
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        time.sleep(WARMUP_S)
        start, before = time.time(), [read_counters(node) for node in nodes]
        commands = [options.attach.format(**node, index=index) for index, node in enumerate(nodes)]
        attached = [subprocess.Popen(command, shell=True) for command in commands if command]
        time.sleep(options.duration - 0.5)
        elapsed, after = time.time() - start, [read_counters(node) for node in nodes]
        result = json.loads(load.communicate()[0])
        for process in attached:
            process.wait()
    count = result["appends_per_s"] * elapsed
    pairs = zip(before, after, strict=True)
    costs = sorted(([(b - a) / count for a, b in zip(*pair, strict=True)] for pair in pairs), reverse=True)
    cells = " | ".join("{:4.0f} us {:5.2f} switches {:4.2f} segments {:4.2f} fsyncs".format(*cost) for cost in costs)
    latency = result["ack_ms"]
    print(f"{result['appends_per_s']:6.0f}/s p50 {latency['p50']:5.2f} p99 {latency['p99']:5.1f} | {cells}")
    if large_load:
        print("4 MiB records:", json.loads(large_load.communicate()[0])["ack_ms"])


@contextlib.contextmanager
def start_devnet(options: argparse.Namespace, directory: str) -> Iterator[dict[str, Any]]:
    command = [f"{options.binaries}/lace", "devnet", "--organizations", "1", "--directory", directory]
    command = ["taskset", "-c", str(options.first_core), *command]
    environment = {**os.environ, "GOMAXPROCS": "1"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as devnet:
        try:
            while not os.path.exists(f"{directory}/devnet.json") and devnet.poll() is None:
                time.sleep(0.1)
            with open(f"{directory}/devnet.json") as file:
                organization = json.load(file)["organizations"][0]
            for index, node in enumerate(organization["nodes"]):
                pin = ["taskset", "-apc", str(options.first_core + index), str(node["pid"])]
                subprocess.run(pin, check=True, stdout=subprocess.DEVNULL)
            yield organization
        finally:
            devnet.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", help="directory with lace and lacebench")
    parser.add_argument("first_core", type=int, help="first of four cores")
    parser.add_argument("rates", nargs="+", help="appends per second; 0 is 256 closed-loop callers")
    parser.add_argument("--duration", type=int, default=5, help="seconds per rate")
    parser.add_argument("--attach", default="", help="command to run for each node, with {pid}, {index}, {monitoring_url}")
    parser.add_argument("--large-rate", type=int, default=0, help="4 MiB records per second, from another client")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory, start_devnet(options, directory) as organization:
        for rate in options.rates:
            measure_rate(options, organization, rate)


main()
