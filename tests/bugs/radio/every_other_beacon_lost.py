"""On a few links, some of the channels for beacons have faded. The mine is tight on each of many seeds."""

import csv
from pathlib import Path

from rig import Simulation, require

# On four channels, seeds 5 and 8 draw a link that has faded on all of them. In 5 that leaves one device as
# the only way. Seed 8 is dead_link_in_a_thin_tunnel.py. The width of seed 1 is in rivals_at_a_start.py.
# On eight, seed 1 draws two links that have faded on four of the six for beacons.
WORLDS = {(4, 0.05): (2, 3, 4, 6, 7, 9, 10), (8, 0.1): range(1, 12)}


def case(folder: Path) -> None:
    for (channels, faded), seeds in WORLDS.items():
        for seed in seeds:
            Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / f"{channels}-{seed}",
                       "--seed", seed, "--set", f"radio.channels={channels}",
                       "--set", f"radio.faded_share={faded}").require_what_it_expects()
    slow = Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / "4-1", "--seed", 1)
    slow.require_promises()
    slow.require_time_at_the_end()
    require(slow.report["synchronized_share"] >= 0.99, "a start with two rival groups is not synchronized")
    cut_off = Simulation(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder / "4-5", "--seed", 5)
    cut_off.require_promises()
    with (cut_off.out / "answers.csv").open() as answers:
        last = {row["device"]: row for row in csv.DictReader(answers)}
    require(len({last[str(device)]["group"] for device in range(7)}) == 1 and last["0"]["group"] != "",
            "the devices before the single way share no group")
