"""Usage: trace_kernel.py DATA_DIRECTORY LOG_FILE FROM_SECOND SECONDS

Traces the kernel during a lacebench run, as root, and prints the rates and durations of fsyncs, disk requests and the
waits for a core. It needs tracefs at /sys/kernel/tracing.
"""

import os
import re
import sys
import time
from collections import defaultdict
from pathlib import Path

EVENTS = [
    "sched/sched_switch",
    "sched/sched_waking",
    "ext4/ext4_sync_file_enter",
    "ext4/ext4_sync_file_exit",
    "block/block_rq_issue",
    "block/block_rq_complete",
    "workqueue/workqueue_queue_work",
    "workqueue/workqueue_execute_start",
]
LINE = re.compile(r"\s*(.*)-(\d+) +\[(\d+)\] \S+ +([\d.]+): (\w+): (.*)")


def record_trace(seconds: float) -> Path:
    instance = Path(f"/sys/kernel/tracing/instances/lace{os.getpid()}")
    instance.mkdir()
    (instance / "tracing_on").write_text("0")
    (instance / "buffer_size_kb").write_text("8192")
    for event in EVENTS:
        (instance / "events" / event / "enable").write_text("1")
    (instance / "tracing_on").write_text("1")
    time.sleep(seconds)
    (instance / "tracing_on").write_text("0")
    for event in EVENTS:
        (instance / "events" / event / "enable").write_text("0")
    return instance


def main() -> None:
    directory, log, seconds = Path(sys.argv[1]), Path(sys.argv[2]), float(sys.argv[4])
    while not log.exists() or "running" not in log.read_text():
        time.sleep(0.2)
    time.sleep(float(sys.argv[3]))
    instance = record_trace(seconds)
    paths = directory.glob("**/node-*/**/*")
    names = {path.stat().st_ino: re.sub(r"[\d-]", "", "/".join(path.parts[-2:])) for path in paths}
    while "checking" not in log.read_text():
        time.sleep(0.2)
    durations: dict[str, list[float]] = defaultdict(list)
    starts: dict[tuple[str, str], float] = {}
    running: dict[str, tuple[str, float]] = {}
    first = 0.0
    stalls: list[tuple[int, int]] = []

    def finish(key: tuple[str, str], name: str, now: float) -> None:
        if key in starts:
            durations[name].append(now - starts.pop(key))

    for line in (instance / "trace").open():
        match = LINE.match(line)
        if not match:
            continue
        _, pid, cpu, at, event, text = match.groups()
        now, fields = float(at) * 1000, text.split()
        first = first or now
        if event == "sched_waking":
            starts["wake", text.split(" pid=")[1].split()[0]] = now
        elif event == "sched_switch":
            previous = text.split("prev_pid=")[1].split()[0]
            starts.pop(("wake", previous), None)
            if "prev_state=R" in text and previous != "0":
                starts["preempt", previous] = now
            name = re.split(r"[/ :]|-\d", text.split("next_comm=")[1])[0]
            name = name if name in ("lace", "lacebench", "kworker", "iou-wrk", "swapper") else "other"
            following = text.split("next_pid=")[1].split()[0]
            finish(("wake", following), f"wake {name} {'idle' if previous == '0' else 'busy'}", now)
            finish(("preempt", following), f"preempted {name}", now)
            if cpu in running:
                durations["run " + running[cpu][0]].append(now - running[cpu][1])
            running[cpu] = name, now
        elif event == "ext4_sync_file_enter":
            starts["sync", pid] = now
        elif event == "ext4_sync_file_exit":
            finish(("sync", pid), "fsync " + names.get(int(fields[3]), "other"), now)
        elif event == "block_rq_issue":
            starts["disk", fields[1] + (fields[4] if "W" in fields[1] else "")] = now
        elif event == "block_rq_complete":
            key = "disk", fields[1] + (fields[3] if "W" in fields[1] else "")
            size = " large" if int(fields[5]) >= 128 else ""
            if now - starts.get(key, now) > 4 and (not stalls or now - first - stalls[-1][0] > 10):
                stalls.append((round(now - first), round(now - starts[key])))
            finish(key, f"disk {fields[1]}{size}", now)
        elif event == "workqueue_queue_work" and "aio_fsync" in text:
            starts["work", fields[1].split("=")[1]] = now
        elif event == "workqueue_execute_start":
            finish(("work", fields[2].rstrip(":")), "aio queue", now)
    instance.rmdir()
    print("per s, mean, p50 p90 p99 p99.9 ms")
    for name, values in sorted(durations.items()):
        values.sort()
        if len(values) >= 10 * seconds and "swapper" not in name and not re.match("(wake|preempted) other", name):
            quantiles = " ".join(f"{values[int(len(values) * share)]:.2f}" for share in (0.5, 0.9, 0.99, 0.999))
            print(name, round(len(values) / seconds), f"{sum(values) / len(values):.3f}", quantiles)
    print("disk stalls (at, ms)", stalls[:12])


main()
