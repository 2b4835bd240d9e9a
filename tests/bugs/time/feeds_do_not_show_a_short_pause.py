"""All guests of an anchored mine are paused for 1.2 s, as for a snapshot. Every device hears three sound feeds.

Right: a paused device is wrong only "until it hears two neighbours or two feeds that ran on" (bound.md).
With CONTROL=1 the clocks run on.
"""

from pathlib import Path

from _paused_tunnel import anchored, pause, require_right_after


def case(folder: Path) -> None:
    with anchored(folder, 5, reach=4, anchors=3) as mine:
        pause(mine, range(5), 1.2)
        require_right_after(mine, 120)
