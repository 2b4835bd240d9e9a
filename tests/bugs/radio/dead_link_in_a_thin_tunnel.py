"""Devices hear two each way, and the link from 11 to 12 has faded on every channel. Two ways lead round it."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_every_other_beacon_lost.toml")
    Simulation(scenario, folder / "out", "--seed", 8).require_what_it_expects()
