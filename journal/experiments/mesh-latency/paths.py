"""Shortest paths between six regions, by the number of peers that each member takes from its own region first."""

import heapq
import itertools
import random

ROUND_TRIPS = [
    [2, 90, 145, 160, 225, 200],
    [90, 2, 65, 215, 150, 115],
    [145, 65, 2, 165, 100, 175],
    [160, 215, 165, 2, 70, 266],
    [225, 150, 100, 70, 2, 255],
    [200, 115, 175, 266, 255, 2],
]
DEGREE, RELAY_MS, PUBLICATION_WAITS_MS = 20, 10, range(2, 40, 4)


def build_mesh(regions: list[int], regional_degree: int, seed: int) -> list[set[int]]:
    peers: list[set[int]] = [set() for _ in regions]
    pairs = list(itertools.combinations(range(len(regions)), 2))
    random.Random(seed).shuffle(pairs)
    for limit, is_regional in (regional_degree, True), (DEGREE, False):
        for a, b in pairs:
            if max(len(peers[a]), len(peers[b])) < limit and (not is_regional or regions[a] == regions[b]):
                peers[a].add(b)
                peers[b].add(a)
    return peers


def find_delays(peers: list[set[int]], regions: list[int], source: int, relay_ms: int) -> dict[int, float]:
    delays, queue = {source: 0.0}, [(0.0, source)]
    while queue:
        delay, member = heapq.heappop(queue)
        for peer in peers[member]:
            total = delay + ROUND_TRIPS[regions[member]][regions[peer]] / 2 + relay_ms
            if total < delays.get(peer, float("inf")):
                delays[peer] = total
                heapq.heappush(queue, (total, peer))
    return delays


def print_row(sizes: list[int], regional_degree: int) -> None:
    regions = [region for region, size in enumerate(sizes) for _ in range(size)]
    columns: dict[str, list[float]] = {"path": [], "last": [], "beyond": [], "within the smallest": []}
    for seed in range(4):
        peers = build_mesh(regions, regional_degree, seed)
        for source, region in enumerate(regions):
            delays = find_delays(peers, regions, source, RELAY_MS)
            last, path = max(delays.values()), max(find_delays(peers, regions, source, 0).values())
            columns["path"].append(path)
            columns["last"] += [last + wait for wait in PUBLICATION_WAITS_MS]
            columns["beyond"] += [last - path + wait for wait in PUBLICATION_WAITS_MS]
            if region == len(sizes) - 1:
                near = [delay for member, delay in delays.items() if regions[member] == region and member != source]
                columns["within the smallest"] += near
    for name, values in columns.items():
        values.sort()
        print(f"{name} {values[len(values) // 2]:.0f}/{values[len(values) * 99 // 100]:.0f}", end="  ")
    print(sizes, regional_degree)


for region_sizes in [100, 70, 30, 40, 40, 20], [200, 60, 20, 10, 6, 4]:
    for degree in 0, 3, 6, 10:
        print_row(region_sizes, degree)
