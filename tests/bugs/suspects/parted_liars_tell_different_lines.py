"""Two liars in a parted datum each tell the sound member beside them one line, and everybody else another.

Right: no interval is wrong.
"""

from pathlib import Path

from _parted_liars import TUNNELS, scenario
from rig import Simulation
from rig.lab import write_mine


def case(folder: Path) -> None:
    Simulation(write_mine(folder, TUNNELS, scenario(scheme="pull_members_apart")), folder / "out").require_promises()
