"""A thin tunnel whose first group has two rival heirs is tight 150 s after a cold start."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_every_other_beacon_lost.toml")
    for seed in (1, 22):
        Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
