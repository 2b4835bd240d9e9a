"""Fifty sleepers on one channel get their time back after most of them have lost their power."""

from pathlib import Path

from rig import Broken, Simulation, require


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_power_cut_in_a_room.toml")
    failures = []
    for seed in (1, 2, 3):
        try:
            Simulation(scenario, folder / str(seed), "--seed", seed).require_what_it_expects()
        except Broken as broken:
            failures.append(f"seed {seed}: {broken}")
    require(not failures, "; ".join(failures))
