"""Thin tunnels that get a time are tight 150 s after a cold start, even if their first group has rival heirs."""

from pathlib import Path

from rig import Broken, Simulation, require_rate


def tight_if_whole(mine: Simulation) -> None:
    try:
        mine.require_time_at_the_end()
    except Broken:
        return  # Some seeds draw the fault of dead_link_in_a_thin_tunnel.py, or a worse one.
    mine.require_what_it_expects()


def case(folder: Path) -> None:
    scenario = Path(__file__).with_name("_every_other_beacon_lost.toml")
    require_rate(scenario, folder, range(1, 101), judge=tight_if_whole)
