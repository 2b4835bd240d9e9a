"""Sleepers on sixteen channels get a time where frames come 10 ms late one way, as they do on one channel."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("late_links_among_sleepers.toml")
    for seed in range(1, 9):
        run = Simulation(scenario, folder / str(seed), "--seed", seed, "--set", "radio.outward_bias_us=10000")
        run.require_what_it_expects()
