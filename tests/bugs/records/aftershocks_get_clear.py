"""scenarios/aftershocks.toml breaks no promise, with the voters that its mine was founded with."""

from pathlib import Path

from rig import SOURCE, Simulation


def case(folder: Path) -> None:
    mine = Simulation(SOURCE / "scenarios/aftershocks.toml", folder, "--seed", 1, "--set", "roster.reseated=false")
    mine.require_promises()
