"""A gateway says that a dead device reports. All its neighbours tell another gateway that they have lost it.

The other gateway must find fault with it. With CONTROL=1 nobody lies.
"""

from pathlib import Path

from _lying_gateway import play


def case(folder: Path) -> None:
    play(folder, hears_it=False)
