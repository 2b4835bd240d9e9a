"""Three liars round a dead crossing, in a mine with no survey.

Three sound neighbours in one tunnel would send the same frames. Right: the vehicles give no interval, and say why.
"""

from pathlib import Path

from _three_liars import TUNNELS, VEHICLES, scenario
from rig import Simulation, require
from rig.lab import write_mine
from rig.simulated import rows

TOO_FEW_NEIGHBOURS = "2"


def case(folder: Path) -> None:
    Simulation(write_mine(folder, TUNNELS, scenario(surveyed=False)), folder / "out").require_promises()
    answers = [row for row in rows(folder / "out/answers.csv") if int(row["device"]) in VEHICLES]
    assert len(answers) > 1000
    given = sum(any(row[f"{scale}earliest_ns"] for scale in ("", "group_", "true_")) for row in answers)
    require(not given, f"vehicles gave {given} intervals on the word of devices that may all be liars")
    told = sum(row["reason_code"] == TOO_FEW_NEIGHBOURS for row in answers)
    require(told > 0.95 * len(answers), f"only {told} of {len(answers)} answers say why")
