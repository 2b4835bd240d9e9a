"""A device whose counter leaps ahead and back finds its own fault, and so flags no neighbour."""

from pathlib import Path

from rig import Simulation, require, rows


def case(folder: Path) -> None:
    for seed in range(1, 5):
        run = Simulation(Path(__file__).with_name("_leaping_clock.toml"), folder / str(seed), "--seed", seed)
        accused = {row["accused"] for row in rows(run.out / "flags.csv")}
        require(accused == {"6"}, f"with seed {seed}, the accused are {sorted(accused)}")
