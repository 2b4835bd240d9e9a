"""A mine that has broken into a dozen groups is soon one again."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    mine.require_time_at_the_end()
    timeline = Timeline(mine)
    timeline.require_tight("group", EVENTS_S, 25)
    timeline.require_tight("mine-wide", EVENTS_S + 40, 50)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 105, [
        NO_FEED,
        {"at_s": EVENTS_S, "do": "cut", "for_s": 40,
         "where": [f"{side}{place}" for side in ("east", "west")
                   for place in ("@165", "@465", "@765", "@1095", "-level@105", "-level@345")]},
    ], judge)
