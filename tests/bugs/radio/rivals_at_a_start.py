"""Thin tunnels that get a time are tight 150 s after a cold start, even if their first group has rival heirs."""

from pathlib import Path

from rig import Simulation, require_rate


def tight_if_ever_whole(mine: Simulation) -> None:
    # Some seeds draw the fault of dead_link_in_a_thin_tunnel.py, or a worse one.
    if mine.report["most_synchronized_s"] != "inf":
        mine.require_what_it_expects()


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_every_other_beacon_lost.toml")
    require_rate(scenario, folder, range(1, 101), judge=tight_if_ever_whole)
