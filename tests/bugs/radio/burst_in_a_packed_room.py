"""Fifty sleepers on one channel keep their time through a burst of stamps, as forty-one do."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("burst_in_a_full_room.toml")
    Simulation(scenario, folder, "--seed", 2, "--set", "layout=_fifty.csv").require_what_it_expects()
