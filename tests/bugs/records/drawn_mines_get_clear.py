"""The first small drawn mine keeps its promises through an accident."""

from pathlib import Path

from rig import BUILD, Simulation, must, require

MOST_LATE = 0.2  # Of the stamps, by the open bug.


def case(folder: Path) -> None:
    must(BUILD / "bin/meshtime-lab", "mines", "--small", "--count", 1, "--draw-only", "--out", folder)
    mine = Simulation(folder / "mine-1.toml", folder / "out")
    mine.require_promises()
    share = mine.report["not_clear"] / mine.report["stamps_checked"]
    require(share <= MOST_LATE, f"{share:.0%} of the stamps are late")
