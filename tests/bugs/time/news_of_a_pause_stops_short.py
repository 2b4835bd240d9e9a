"""The six inner guests of a tunnel of eight are paused for 10 s. The two anchors at its portal run on.

Devices 2 and 3 learn of it from the anchors. Right: 4 and 5, which hear both, learn of it from them, and so on. V433
allows 54 s. With CONTROL=1 the clocks run on.
"""

from pathlib import Path

from _paused_tunnel import anchored, pause, require_right_after


def case(folder: Path) -> None:
    with anchored(folder, 8, reach=3, anchors=2) as mine:
        pause(mine, range(2, 8), 10)
        require_right_after(mine, 150)
