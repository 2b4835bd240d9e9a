"""A fall cuts off three of the four voters, which run on. One is replaced away from the mine, as one may be faulty.
Once its new unit answers, a second is replaced beside a running device.

Right: that is refused, as the three old units are still a quorum, and the new ones would make another.
"""

from pathlib import Path

from rig import Mine, require, text, until
from rig.fleet import at
from rig.units import add_spare, ask_to_join


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[4], voters=range(4))
    units = [add_spare(mine, [3, 4, 5, 6]), add_spare(mine, [3, 4, 5, 6, 7])]
    mine.start(*range(7))
    mine.settle()
    mine.cut(range(3), range(3, 9))
    first = ask_to_join(mine, units[0])
    text("--device", folder / "laptop", "roster", "admit", "--mine", mine.authority, first, "--replaces", "post-0")
    text("--device", mine.devices[4], "roster", "install", mine.roster)
    until(lambda: mine.answers(units[0]), "the new unit to join")
    done = at(mine, 4, "roster", "admit", "--mine", mine.authority, ask_to_join(mine, units[1]), "--replaces", "post-1")
    require(done.returncode == 1 and "quorum" in done.stderr, f"the second voter is replaced: {done.stdout}")
