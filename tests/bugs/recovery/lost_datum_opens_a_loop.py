"""A datum whose loss opens a loop is replaced in the middle of what is left."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    timeline = Timeline(mine)
    timeline.require_tight("group", EVENTS_S, 30)
    timeline.require_tight("mine-wide", EVENTS_S, 72)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 85, [
        NO_FEED,
        {"at_s": EVENTS_S, "do": "kill", "role": "member"},
    ], judge, seeds=range(1, 21), misses=0)
