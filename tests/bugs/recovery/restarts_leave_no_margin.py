"""Hand-overs that follow each other, among voters that restart, leave no lasting margin."""

from collections import defaultdict
from pathlib import Path
from statistics import median

from rig import Simulation, require, require_rate, rows

from _timeline import START_NS

CALM_S = 90


def judge(mine: Simulation) -> None:
    mine.require_time_at_the_end()
    widths = defaultdict(list)
    for row in rows(mine.out / "answers.csv"):
        if row["earliest_ns"]:
            at_s = (int(row["true_ns"]) - START_NS) // 10**10 * 10
            widths[at_s].append(int(row["latest_ns"]) - int(row["earliest_ns"]))
    wide = [at_s for at_s in widths if at_s > CALM_S and median(widths[at_s]) > 1.5 * median(widths[CALM_S])]
    require(not wide, f"the mine is widened by over half at {wide} s")


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_hosts.toml"), folder, range(101, 121), misses=1, judge=judge)
