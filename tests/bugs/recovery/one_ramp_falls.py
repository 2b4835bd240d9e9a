"""Those that a fall has put a long way round keep to the datum, and its lease."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    timeline = Timeline(mine)
    timeline.require_share("mine-wide", EVENTS_S, EVENTS_S + 60, 0.6)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 60, [
        NO_FEED,
        {"at_s": EVENTS_S, "do": "cut", "where": "east@165"},
    ], judge)
