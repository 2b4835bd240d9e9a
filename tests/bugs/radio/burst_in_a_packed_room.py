"""Fifty sleepers on one channel keep their time through a burst of stamps, as forty-one do."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("burst_in_a_full_room.toml")
    for seed in (2, 3, 4, 5):
        Simulation(scenario, folder / str(seed), "--seed", seed, "--set", "layout=_fifty.csv").require_what_it_expects()
