"""A district in which devices hear only two each way has a time within three minutes of a cold start."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for seed in (7, 8):
        run = Simulation(Path(__file__).with_name("_thin_district.toml"), folder / str(seed), "--seed", seed)
        run.require_what_it_expects()
