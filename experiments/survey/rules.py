"""One edge of a bound along a tunnel, under rival rules for combining neighbours. See journal/time/tips.md."""

import itertools
import random

DEVICES = 160
REACH = 4
SEEDS = 150
Route = tuple[float, int, int | None]  # The edge, the neighbour, and the source behind it if one is relied on.


def link_cost(distance: int, queued_us: float, loss: float, lost_us: float) -> float:
    cost = 0.1 * distance + 2 * random.random() + random.random() + 0.15
    cost += queued_us if random.random() < 0.2 else 0
    cost += lost_us if random.random() < loss else 0
    return cost + (300 * random.random() if random.random() < 0.015 else 0)


def one_holds(a: Route, b: Route, rule: str) -> bool:
    if a[1] in b[1:] or b[1] == a[2]:
        return False
    if a[2] is None or b[2] is None:
        return True
    return rule != "tips" and a[2] != b[2] and min(abs(a[1] - b[2]), abs(b[1] - a[2])) <= REACH


def far_edge(rule: str, *radio: float) -> float:
    edges = [0.0] * DEVICES
    best: list[list[tuple[float, int]]] = [[] for _ in range(DEVICES)]
    told = {"second": 0, "best": 0, "tips": 1, "two hops": 1, "two sources": 2}[rule]
    for device in range(REACH, DEVICES):
        links = {near: link_cost(device - near, *radio) for near in range(device - REACH, device)}
        best[device] = sorted((edges[near] + cost, near) for near, cost in links.items())
        routes: list[Route] = [(edge, near, None) for edge, near in best[device]]
        routes += [(edge + cost, near, far) for near, cost in links.items() for edge, far in best[near][:told]]
        sure = min(max(a[0], b[0]) for a, b in itertools.combinations(routes, 2) if one_holds(a, b, rule))
        edges[device] = best[device][0][0] if rule == "best" else sure
    return edges[-1]


def mean_edge(rule: str, *radio: float) -> float:
    total = 0.0
    for seed in range(SEEDS):
        random.seed(seed)
        total += far_edge(rule, *radio)
    return total / SEEDS


for name in ("second", "tips", "two hops", "two sources", "best"):
    print(f"{name:12} {mean_edge(name, 0.6, 0.05, 3.5):4.0f} {mean_edge(name, 2.8, 0.12, 7):4.0f}")
