"""Two liars claim a lease in a datum that is parted two and two, or one and three, or has lost a sound member too.

Right: no interval is wrong.
"""

from pathlib import Path

from _parted_liars import TUNNELS, scenario
from rig import Simulation
from rig.lab import write_mine


def case(folder: Path) -> None:
    for run, (liar, dead) in enumerate(((9, None), (8, None), (9, 8))):
        Simulation(write_mine(folder, TUNNELS, scenario(liar, dead)), folder / f"out-{run}").require_promises()
