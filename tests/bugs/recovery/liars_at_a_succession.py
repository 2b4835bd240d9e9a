"""Forged bridges and feigned rivals neither falsify a successor nor keep it from settling."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    timeline = Timeline(mine)
    timeline.require_tight("mine-wide", EVENTS_S, 78)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 90, [
        NO_FEED,
        {"at_s": 0, "do": "lie", "how": "found", "scheme": "forge_a_bridge", "tunnels": "*st",
         "one_per_neighbourhood": True},
        {"at_s": 0, "do": "lie", "how": "found", "scheme": "feign_rivals", "tunnels": "*-level",
         "one_per_neighbourhood": True},
        {"at_s": EVENTS_S, "do": "kill", "role": "member"},
    ], judge)
