"""In a thin mine whose feeds are behind a bad link, a cold start ends tight, on a seed that came out widest of 300."""

from pathlib import Path

from rig import SOURCE, Simulation


def case(folder: Path) -> None:
    scenario = SOURCE / "tests/bugs/radio/datum_stays_put.toml"
    Simulation(scenario, folder / "out", "--seed", 190).require_what_it_expects()
