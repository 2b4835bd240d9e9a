"""A mine that has broken into a dozen groups is soon one again."""

from pathlib import Path

from rig import Simulation

from _timeline import EVENTS_S, NO_FEED, TIGHT, Timeline, require_recovery


def judge(mine: Simulation) -> None:
    # Any piece may win, and one at an end is twice as far from the other.
    timeline = Timeline(mine, 2 * TIGHT)
    timeline.require_tight("group", EVENTS_S, 25)
    timeline.require_tight("mine-wide", EVENTS_S + 40, 50)


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 105, [
        NO_FEED,
        {"at_s": EVENTS_S, "do": "cut", "for_s": 40,
         "where": [f"{side}{place}" for side in ("east", "west")
                   for place in ("@165", "@465", "@765", "@1095", "-level@105", "-level@345")]},
    ], judge)
