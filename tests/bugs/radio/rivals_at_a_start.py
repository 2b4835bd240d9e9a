"""Thin tunnels that get a time are tight 150 s after a cold start, even if their first group has rival heirs."""

from pathlib import Path

from rig import Simulation, require_rate

# Just these seeds draw a link that has faded on every channel, as in dead_link_in_a_thin_tunnel.py.
WITH_A_DEAD_LINK = {5, 8, 28, 37, 50, 87}


def judge(mine: Simulation) -> None:
    if mine.report["seed"] not in WITH_A_DEAD_LINK or mine.report["most_synchronized_s"] != "inf":
        mine.require_what_it_expects()


def case(folder: Path) -> None:
    require_rate(Path(__file__).with_name("_every_other_beacon_lost.toml"), folder, range(1, 101), judge=judge)
