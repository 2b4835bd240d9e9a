"""Thin tunnels that get a time are tight 150 s after a cold start, even if their first group has rival heirs."""

from pathlib import Path

from rig import Simulation, require, require_rate

# So many seeds draw the fault of dead_link_in_a_thin_tunnel.py, or a worse one.
MOST_NEVER_WHOLE = 6


def case(folder: Path) -> None:
    never_whole = []

    def tight_if_ever_whole(mine: Simulation) -> None:
        if mine.report["most_synchronized_s"] == "inf":
            never_whole.append(mine.report["seed"])
        else:
            mine.require_what_it_expects()

    scenario = Path(__file__).with_name("_every_other_beacon_lost.toml")
    require_rate(scenario, folder, range(1, 101), judge=tight_if_ever_whole)
    require(len(never_whole) <= MOST_NEVER_WHOLE, f"on seeds {never_whole} the mine never has a time")
