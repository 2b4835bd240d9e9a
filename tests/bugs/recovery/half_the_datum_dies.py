"""A successor's survey has its rates from the start."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery

EVENTS = [NO_FEED, {"at_s": EVENTS_S, "do": "kill", "role": "member", "count": 2}]


def judge(mine: Simulation) -> None:
    timeline = Timeline(mine)
    timeline.require_tight("group", EVENTS_S, 13)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 30, EVENTS, judge)
