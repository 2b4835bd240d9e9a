"""Fifty sleepers on one channel get their time back after most of them have lost their power."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_power_cut_in_a_room.toml")
    for seed in (1, 2, 3):
        Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
