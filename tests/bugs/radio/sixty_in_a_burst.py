"""Sixty sleepers on one channel keep their time through a burst of stamps, as fifty do."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("burst_in_a_full_room.toml")
    for seed in (2, 1, 3, 4):
        run = Simulation(scenario, folder / str(seed), "--seed", seed, "--set", "layout=_sixty_in_a_room.csv")
        run.require_what_it_expects()
