"""Among hosts with the default ratings, restarting a member of the datum widens the others by half at most."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median

from rig import Simulation, require, require_rate, rows

from _timeline import START_NS

HOSTS = Path(__file__).with_name("_twelve_hosts.toml")
STOP_S, WATCH_S = 120, 15


def judge(mine: Simulation) -> None:
    """By the middle device's half-width, at its worst in any second."""
    mine.require_promises()
    (outage,) = json.loads((mine.out / "run.json").read_text())["events"]
    assert outage["from_ns"] > START_NS + (STOP_S + WATCH_S) * 10**9, "it stopped at once, so it was no member"
    widths = defaultdict(list)
    for row in rows(mine.out / "answers.csv"):
        width = int(row["latest_ns"]) - int(row["earliest_ns"]) if row["earliest_ns"] else 10**12
        if int(row["device"]) not in outage["devices"]:
            widths[(int(row["true_ns"]) - START_NS) / 1e9].append(width // 2000)
    before = max(median(each) for at_s, each in widths.items() if STOP_S - WATCH_S < at_s <= STOP_S)
    during = max(median(each) for at_s, each in widths.items() if at_s > STOP_S)
    require(during <= 1.5 * before, f"the others are widened from {before} to {during} us")


def case(folder: Path) -> None:
    require_rate(HOSTS, folder, range(1, 11), judge=judge)
