"""Restarting every daemon in turn widens nobody else by more than half, and each is tight again within 15 s."""

import math
import signal
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

from rig import Mine, require

SIZE = 7
Widths = dict[int, list[float]]


def half_width(mine: Mine, number: int) -> float:
    interval = mine.client(number).now().interval
    return interval.half_width_ns if interval else math.inf


def watch(mine: Mine, widths: Widths, done: Callable[[], bool], but: int | None = None) -> None:
    while not done():
        for number in set(range(SIZE)) - {but}:
            widths.setdefault(number, []).append(half_width(mine, number))
        time.sleep(0.1)


def widest(widths: list[float]) -> float:
    """Over any ten seconds, so that a host which is late for a moment does not count."""
    return max(median(widths[first:first + 100]) for first in range(0, max(len(widths) - 100, 1), 10))


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=4)
    mine.settle()
    time.sleep(30)
    calm: Widths = {}
    restarting: Widths = {}
    end = time.monotonic() + 30
    watch(mine, calm, lambda: time.monotonic() > end)
    limit = 1.5 * max(map(widest, calm.values()))
    for number in range(SIZE):
        mine.running[number].send_signal(signal.SIGTERM)
        watch(mine, restarting, lambda: mine.running[number].poll() is not None, number)
        end = time.monotonic() + 15
        mine.start(number)
        watch(mine, restarting, lambda: time.monotonic() > end or half_width(mine, number) <= 200_000, number)
        require(time.monotonic() <= end, f"device {number} is not tight 15 s after its start")
    worst = max(map(widest, restarting.values()))
    require(worst <= 4 * limit, f"restarts keep a device at {worst} ns, over six times its calm width")
    for number, widths in restarting.items():
        require(widest(widths) <= limit, f"device {number} is widened to {widest(widths)} ns, over {limit}")
