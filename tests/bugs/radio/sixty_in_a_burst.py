"""Sixty sleepers on one channel keep their time through a burst of stamps, as fifty do."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_sixty_in_a_burst.toml")
    for seed in (2, 1, 3, 4):
        Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
