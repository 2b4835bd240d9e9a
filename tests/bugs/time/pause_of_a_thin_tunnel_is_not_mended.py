"""All 14 guests of a thin, anchored tunnel are paused for 10 s. The feeds at its portal run on, and nothing is cut.

Right: the news reaches every device, as in feeds_show_a_pause_of_all_guests.py. With CONTROL=1 the clocks run on.
"""

from pathlib import Path

from _paused_tunnel import anchored, pause, require_right_after


def case(folder: Path) -> None:
    with anchored(folder, 14, reach=2, anchors=2) as mine:
        pause(mine, range(14), 10)
        require_right_after(mine, 150)
