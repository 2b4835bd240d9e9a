"""On a few links, one of the two channels for beacons has faded. The mine is tight on each of eight seeds."""

from pathlib import Path

from rig import Simulation


def case(folder: Path) -> None:
    for seed in range(1, 9):
        Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / str(seed),
                   "--set", f"seed={seed}").require_what_it_expects()
