"""All ten guests of an anchored tunnel are paused for 2.4 s, which is well over the 1.5 s that feeds are said to show.

Right: every device learns of it. With CONTROL=1 the clocks run on.
"""

from pathlib import Path

from _paused_tunnel import anchored, pause, require_right_after


def case(folder: Path) -> None:
    with anchored(folder, 10, reach=3, anchors=3) as mine:
        pause(mine, range(10), 2.4)
        require_right_after(mine, 150)
