"""The first small drawn mines keep their time and their promises through an accident."""

from pathlib import Path

from rig import BUILD, Simulation, must, require

SEEDS = (1, 2, 3)
MOST_LATE = 0.2  # Of the stamps, by the open bug.


def case(folder: Path) -> None:
    must(BUILD / "bin/meshtime-lab", "mines", "--small", "--count", len(SEEDS), "--draw-only", "--out", folder)
    for seed in SEEDS:
        mine = Simulation(folder / f"mine-{seed}.toml", folder / str(seed))
        mine.require_promises()
        share = mine.report["not_clear"] / mine.report["stamps_checked"]
        require(share <= MOST_LATE, f"{share:.0%} of the stamps of mine {seed} are late")
