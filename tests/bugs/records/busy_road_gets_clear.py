"""scenarios/busy-road.toml breaks no promise, with the voters that its mine was founded with."""

from pathlib import Path

from rig import SOURCE, Simulation


def case(folder: Path) -> None:
    Simulation(SOURCE / "scenarios/busy-road.toml", folder, "--seed", 1,
               "--set", "roster.reseated=false").require_promises()
