"""Vehicles drive to and fro past a liar that forges each of its neighbours' beacons, just before the real one.

Right: they stay tight, as they do with no liar, and as the fixed devices do.
"""

from pathlib import Path

from rig import Simulation, require, require_rate, rows

SCENARIO = Path(__file__).with_name("_vehicle_passes_an_impostor.toml")
FIXED, JUDGED_NS, WIDEST_NS = 11, 140 * 10**9, 400_000


def require_tight(mine: Simulation, vehicles: bool, complaint: str) -> None:
    answers = [row for row in rows(mine.out / "answers.csv")
               if row["faulty"] == "0" and (int(row["device"]) >= FIXED) == vehicles]
    wide = [not row["latest_ns"] or int(row["latest_ns"]) - int(row["earliest_ns"]) > WIDEST_NS
            for row in answers if int(row["true_ns"]) > int(answers[-1]["true_ns"]) - JUDGED_NS]
    require(sum(wide) <= len(wide) / 100, f"{sum(wide) / len(wide):.1%} of {complaint}")


def judge(mine: Simulation) -> None:
    require_tight(mine, False, "the fixed devices' answers are wide")
    require_tight(mine, True, "the vehicles' answers are not tight")


def case(folder: Path) -> None:
    require_tight(Simulation(SCENARIO, folder / "no liar", "--set", "event=[]"), True, "answers are wide with no liar")
    require_rate(SCENARIO, folder, range(1, 5), judge=judge)
