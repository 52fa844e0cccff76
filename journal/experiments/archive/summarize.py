"""Usage: summarize.py DIRECTORY. Prints the times to readiness and the sizes that watch.py has logged for a run."""

import json
import re
import sys
from datetime import datetime
from pathlib import Path


def main() -> None:
    directory = Path(sys.argv[1])
    lines = [line.split() for line in (directory / "watch.log").read_text().splitlines()]
    for index in range(3):
        log = (directory / f"output/logs/node-0-{index}.log").read_text().splitlines()
        events = [json.loads(line) for line in log if line.startswith("{")]
        starts = [
            datetime.fromisoformat(event["time"]).timestamp() for event in events if event["msg"] == "node started"
        ]
        changes = [(float(line[0]), line[3:]) for line in lines if line[1:3] == ["node", str(index)]]
        for start in starts[1:]:
            later = [(at - start, state) for at, state in changes if at > start]
            ready = next((at for at, state in later if state == ["ready"]), -1)
            own = next((at for at, state in later if not {"own_chain", "storage", "down"} & set(state)), -1)
            print(f"node {index} ready {ready:.2f} (own chain {own:.2f})", end="; ")
        print("skips", [event["block_count"] for event in events if "skips to" in event["msg"]])
    sizes = [
        max(sum(map(int, size.split("+"))) for size in line[2:]) for line in lines if line[1] == "MiB" and line[2:]
    ]
    print("largest MiB", max(sizes), "by minute", sizes[::12])
    puts = re.findall(r" PUT \S+?(\.tiles|\.index|\.\d[ab]) +(\d+)", (directory / "requests.log").read_text())
    print(
        "segments",
        sum(kind == ".tiles" for kind, _ in puts),
        "uploaded MB",
        sum(int(size) for _, size in puts) // 10**6,
    )


main()
