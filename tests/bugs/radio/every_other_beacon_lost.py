"""On a few links, some of the channels for beacons have faded. The mine is tight on each of many seeds."""

from pathlib import Path

from rig import Simulation

# On four channels, seeds 5 and 8 draw a link that has faded on all of them. In 5 that leaves one device as
# the only way. Seed 8 is dead_link_in_a_thin_tunnel.py.
WORLDS = {(4, 0.05): (1, 2, 3, 4, 6, 7, 9, 10), (8, 0.1): range(1, 9)}


def case(folder: Path) -> None:
    for (channels, faded), seeds in WORLDS.items():
        for seed in seeds:
            Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / f"{channels}-{seed}",
                       "--seed", seed, "--set", f"radio.channels={channels}",
                       "--set", f"radio.faded_share={faded}").require_what_it_expects()
