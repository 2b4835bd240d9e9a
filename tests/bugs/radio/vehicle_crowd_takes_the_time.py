"""Three vehicles for each fixed device gather on a ramp. The fixed devices stay tight, and the vehicles have a time."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows

FIXED, JUDGED_NS, WIDEST_NS = 31, 40 * 10**9, 400_000


def judge(mine: Simulation) -> None:
    answers = [row for row in rows(mine.out / "answers.csv") if int(row["device"]) < FIXED]
    tight = [bool(row["latest_ns"]) and int(row["latest_ns"]) - int(row["earliest_ns"]) <= WIDEST_NS
             for row in answers if int(row["true_ns"]) > int(answers[-1]["true_ns"]) - JUDGED_NS]
    require(sum(tight) >= 0.99 * len(tight), f"only {sum(tight)} of {len(tight)} fixed devices' answers are tight")
    mine.require_time_at_the_end()


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_vehicle_crowd.toml"), folder, range(1, 5), misses=1, judge=judge)
