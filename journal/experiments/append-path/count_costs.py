#!/usr/bin/env python3
"""Print what one append costs each node of a devnet whose nodes are pinned to one core each.

Run it as root in a network namespace of its own. The leader is the node that sends the most segments.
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
SYSTEM_CALLS = ["epoll_pwait", "read", "write", "pwrite64", "io_submit", "fdatasync", "futex", "nanosleep"]
SYSTEM_CALLS += ["newfstatat", "newfstat"]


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


def list_profiles(options: argparse.Namespace, profile_path: str) -> list[str]:
    """Return the profile of each client. With --each-node, each knows one endpoint."""
    if not options.each_node:
        return [profile_path]
    with open(profile_path) as file:
        text = file.read()
    paths = []
    for index, endpoint in enumerate(re.findall(r"https://[0-9.:a-z]+", text)):
        paths.append(f"{profile_path}.{index}.toml")
        with open(paths[-1], "w") as file:
            file.write(re.sub(r"endpoints = \[[^]]*]", f"endpoints = ['{endpoint}']", text))
    return paths


def start_load(options: argparse.Namespace, profile_path: str, *arguments: str) -> subprocess.Popen[bytes]:
    command = ["taskset", "-c", str(options.first_core + 3), f"{options.binaries}/lacebench", "append", "--json"]
    command += ["--profile", profile_path, "--verify-every", "100000", "--duration", f"{options.duration}s"]
    return subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE)


def start_counting(options: argparse.Namespace, pid: int) -> subprocess.Popen[str]:
    events = ",".join(f"syscalls:sys_enter_{name}" for name in SYSTEM_CALLS) + ",raw_syscalls:sys_enter"
    command = ["perf", "stat", "-x,", "-e", events, "-p", str(pid), "--", "sleep", str(options.duration - 1)]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def measure_rate(options: argparse.Namespace, organization: dict[str, Any], rate: int) -> None:
    nodes, profiles = organization["nodes"], list_profiles(options, organization["profile"])
    loads = [start_load(options, path, "--poisson", "--rate", str(rate // len(profiles))) for path in profiles]
    time.sleep(WARMUP_S)
    start, before = time.time(), [read_counters(node) for node in nodes]
    counters = [start_counting(options, node["pid"]) for node in nodes if options.system_calls]
    time.sleep(options.duration - 0.5)
    elapsed, after = time.time() - start, [read_counters(node) for node in nodes]
    results = [json.loads(load.communicate()[0]) for load in loads]
    total_rate = sum(result["appends_per_s"] for result in results)
    print(
        f"{total_rate:.0f}/s, p50 and p99 in ms:", [(each["ack_ms"]["p50"], each["ack_ms"]["p99"]) for each in results]
    )
    for index, pair in enumerate(zip(before, after, strict=True)):
        cost = [(last - first) / (total_rate * elapsed) for first, last in zip(*pair, strict=True)]
        line = "  {:4.0f} us {:5.2f} switches {:4.2f} segments {:4.2f} fsyncs".format(*cost)
        for count, event in re.findall(r"^(\d+),,([\w:]+)", counters[index].communicate()[1] if counters else "", re.M):
            name = event.partition("sys_enter_")[2] or "all"
            line += f", {int(count) / (total_rate * (options.duration - 1)):.2f} {name}" if count != "0" else ""
        print(line)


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
    parser.add_argument("rates", nargs="+", type=int, help="appends per second; 0 is 256 closed-loop callers")
    parser.add_argument("--duration", type=int, default=5, help="seconds per rate")
    parser.add_argument("--each-node", action="store_true", help="one client per node, each with a third of the rate")
    parser.add_argument("--system-calls", action="store_true", help="count them with perf, which adds CPU time")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory, start_devnet(options, directory) as organization:
        for rate in options.rates:
            measure_rate(options, organization, rate)


main()
