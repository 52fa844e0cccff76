"""Usage: plot.py results.jsonl docs/images/latency-against-load.svg. Also prints the medians as a table."""

import json
import math
import statistics
import sys
from collections.abc import Callable
from typing import Any

LEFT, RIGHT = 70, 690
BLUE, BROWN, GREEN = "#1d4ed8", "#b45309", "#047857"

reports_by_rate: dict[int, list[Any]] = {}
with open(sys.argv[1]) as results:
    for line in results:
        run = json.loads(line)
        if run["report"]:
            # Blocks that were never exposed are missing from the percentiles.
            if not run["is_complete"]:
                run["report"]["exposure_ms"]["p99"] = max(run["report"]["exposure_ms"]["p99"], 10_000)
            reports_by_rate.setdefault(run["rate"], []).append(run["report"])
rates = sorted(reports_by_rate)
METRICS: dict[str, Callable[[Any], float]] = {
    "p50": lambda report: report["exposure_ms"]["p50"],
    "p99": lambda report: report["exposure_ms"]["p99"],
    "cores": lambda report: max(node["cpu_cores"] for node in report["nodes"]),
    "memory": lambda report: max(node["memory_mib"] for node in report["nodes"]),
    "ack p99": lambda report: report["ack_ms"]["p99"],
    "bytes": lambda report: report["received_bytes_per_block"],
}
elements: list[str] = []


def list_values(rate: int, metric: str) -> list[float]:
    return [METRICS[metric](report) for report in reports_by_rate[rate]]


def get_x(rate: int) -> float:
    return LEFT + (RIGHT - LEFT) * rate / (rates[-1] * 1.03)


def add_text(x: float, y: float, text: str, attributes: str = "") -> None:
    elements.append(f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{text}</text>')


def add_grid(get_y: Callable[[float], float], labels_by_value: dict[float, str]) -> None:
    for value, label in labels_by_value.items():
        elements.append(
            f'<line x1="{LEFT}" x2="{RIGHT}" y1="{get_y(value):.0f}" y2="{get_y(value):.0f}" stroke="#ddd"/>'
        )
        add_text(LEFT - 8, get_y(value) + 4, label, 'text-anchor="end"')


def add_series(metric: str, get_y: Callable[[float], float], color: str) -> None:
    points = " ".join(f"{get_x(rate):.0f},{get_y(statistics.median(list_values(rate, metric))):.0f}" for rate in rates)
    elements.append(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>')
    for rate in rates:
        for value in list_values(rate, metric):
            elements.append(f'<circle cx="{get_x(rate):.0f}" cy="{get_y(value):.0f}" r="3" fill="{color}"/>')


def get_latency_y(milliseconds: float) -> float:
    return 290 - 72 * math.log10(milliseconds / 10)


def get_cores_y(cores: float) -> float:
    return 410 - 70 * cores


def get_memory_y(mebibytes: float) -> float:
    return 530 - 70 * mebibytes / 512


add_text(
    LEFT,
    22,
    "One organization of three one-core nodes (dots: runs; lines: medians)",
    'font-size="15" font-weight="bold"',
)
add_text(
    LEFT,
    48,
    f'Exposure <tspan fill="{BLUE}">p99</tspan> and <tspan fill="{BROWN}">p50</tspan>',
)
add_text(
    RIGHT,
    48,
    "Past the ceiling the lag grows for as long as a run lasts (18 s)",
    'text-anchor="end" fill="#555"',
)
add_grid(get_latency_y, {10: "10 ms", 100: "100 ms", 1000: "1 s", 10_000: "10 s"})
add_series("p50", get_latency_y, BROWN)
add_series("p99", get_latency_y, BLUE)
add_text(LEFT, 328, "Cores of the busiest node")
add_grid(get_cores_y, {0: "0", 0.5: "0.5", 1: "1"})
add_series("cores", get_cores_y, GREEN)
add_text(LEFT, 448, "Memory of the largest node (MiB)")
add_grid(get_memory_y, {0: "0", 256: "256", 512: "512"})
add_series("memory", get_memory_y, GREEN)
for rate in [45_000, *range(150_000, rates[-1] + 1, 150_000)]:
    add_text(get_x(rate), 550, f"{rate:,}", 'text-anchor="middle"')
add_text((LEFT + RIGHT) / 2, 574, "Load (blocks/s)", 'text-anchor="middle"')
with open(sys.argv[2], "w") as image:
    print(
        '<svg xmlns="http://www.w3.org/2000/svg" width="720" height="590" viewBox="0 0 720 590" '
        'font-family="sans-serif" font-size="13">',
        file=image,
    )
    print(
        '<rect width="720" height="590" fill="white"/>',
        *elements,
        "</svg>",
        sep="\n",
        file=image,
    )

print("| Blocks/s | Runs |", " | ".join(METRICS), "|")
for rate in rates:
    digit_counts = {metric: 2 if metric == "cores" else 0 for metric in METRICS}
    cells = [
        f"{statistics.median(list_values(rate, metric)):,.{count}f} ({max(list_values(rate, metric)):,.{count}f})"
        for metric, count in digit_counts.items()
    ]
    print(f"| {rate:,} | {len(reports_by_rate[rate])} |", " | ".join(cells), "|")
