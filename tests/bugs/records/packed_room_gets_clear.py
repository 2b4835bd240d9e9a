"""Thirty devices in one room all hear each other. Each stamp is on two that lie a fall apart in a minute."""

from pathlib import Path

from rig import Simulation, require


def case(folder: Path) -> None:
    late = Simulation(Path(__file__).with_name("_long_room.toml"), folder).report["not_clear"]
    require(late == 0, f"{late} stamps were not clear in a minute")
