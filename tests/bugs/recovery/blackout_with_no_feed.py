"""Calendars of whole seconds bring a tight time through a blackout."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    timeline = Timeline(mine)
    timeline.require_tight("group", EVENTS_S + 20, 25)
    timeline.require_tight("mine-wide", EVENTS_S + 20, 88)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 120, [
        NO_FEED,
        {"at_s": EVENTS_S, "do": "kill", "for_s": 20},
    ], judge)
