"""Usage: plot.py results.jsonl carried-load.svg. Reads the output of run.sh."""

import json
import math
import sys
from collections.abc import Callable

LEFT, RIGHT = 70, 690
COLORS_BY_START = {"cold": "#1d4ed8", "burst": "#b45309"}

with open(sys.argv[1]) as results:
    runs = sorted((json.loads(line) for line in results), key=lambda run: run["rate"])
max_rate: int = runs[-1]["rate"]
elements: list[str] = []


def get_x(rate: float) -> float:
    return LEFT + (RIGHT - LEFT) * rate / (max_rate * 1.03)


def get_carried_y(rate: float) -> float:
    return 270 - 210 * rate / 1_200_000


def get_lag_y(seconds: float) -> float:
    return 440 - 40 * math.log10(max(seconds, 0.01) / 0.01)


def add_text(x: float, y: float, text: str, attributes: str = "") -> None:
    elements.append(f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{text}</text>')


def add_line(points: list[tuple[float, float]], attributes: str) -> None:
    coordinates = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    elements.append(f'<polyline points="{coordinates}" fill="none" {attributes}/>')


def add_panel(metric: str, get_y: Callable[[float], float], labels_by_value: dict[float, str]) -> None:
    for value, label in labels_by_value.items():
        add_line([(LEFT, get_y(value)), (RIGHT, get_y(value))], 'stroke="#ddd"')
        add_text(LEFT - 8, get_y(value) + 4, label, 'text-anchor="end"')
    for start, color in COLORS_BY_START.items():
        points = [(get_x(run["rate"]), get_y(run[metric])) for run in runs if run["start"] == start and metric in run]
        add_line(points, f'stroke="{color}" stroke-width="2"')
        elements.extend(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3" fill="{color}"/>' for x, y in points)


add_text(
    LEFT,
    22,
    f'Three one-core nodes, <tspan fill="{COLORS_BY_START["cold"]}">from a cold start</tspan> '
    f'and <tspan fill="{COLORS_BY_START["burst"]}">after a burst</tspan>',
    'font-size="15" font-weight="bold"',
)
add_text(LEFT, 48, "Blocks/s that the slowest node stores in the last 10 s (dashed: the offered load)")
add_line([(get_x(rate), get_carried_y(rate)) for rate in (0, 1_200_000)], 'stroke="#888" stroke-dasharray="4"')
add_panel("carried", get_carried_y, {rate: f"{rate:,}" for rate in range(0, 1_200_001, 300_000)})
add_text(LEFT, 302, "Lag at the end of the run")
add_panel("final_lag_s", get_lag_y, {0.01: "10 ms", 0.1: "100 ms", 1: "1 s", 10: "10 s"})
for offered_rate in range(0, max_rate + 1, 300_000):
    add_text(get_x(offered_rate), 460, f"{offered_rate:,}", 'text-anchor="middle"')
add_text((LEFT + RIGHT) / 2, 484, "Offered load (blocks/s)", 'text-anchor="middle"')

with open(sys.argv[2], "w") as image:
    print(
        '<svg xmlns="http://www.w3.org/2000/svg" width="720" height="500" viewBox="0 0 720 500" '
        'font-family="sans-serif" font-size="13">',
        '<rect width="720" height="500" fill="white"/>',
        *elements,
        "</svg>",
        sep="\n",
        file=image,
    )
