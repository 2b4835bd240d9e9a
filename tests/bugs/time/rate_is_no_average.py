"""Where all crystals run alike, mesh time runs within 1 ppm of them."""

from pathlib import Path

from rig import Simulation, require, rows


def case(folder: Path) -> None:
    for seed in range(1, 7):
        mine = Simulation(Path(__file__).with_name("_alike_crystals.toml"), folder / str(seed), "--seed", seed)
        rates = [float(row["rate_ppm"]) for row in rows(mine.out / "timeline.csv")[-30:]]
        mean = sum(rates) / len(rates)
        require(abs(mean) <= 1, f"on seed {seed} mesh time is {mean:.1f} ppm from every crystal")
