"""The mine of datum_stays_put.toml, on the seeds of the first 300 that came out widest."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for seed in (151, 184, 179, 255, 157, 61, 190):
        Simulation(Path(__file__).with_name("datum_stays_put.toml"), folder / str(seed),
                   "--set", f"seed={seed}").require_what_it_expects()
