"""Two of the four voters are about to be switched off, and are parked. All nine devices still run.

`park` says to run `roster reseat` before they are switched off, so that must work. With CONTROL=1 it comes first.
"""

from pathlib import Path

from rig import Mine, require
from rig.fleet import CONTROL, at, change, say


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(4))
    mine.settle()
    if not CONTROL:
        say(change(mine, 0, "park", "post-2", "post-3"))
    done = at(mine, 0, "roster", "reseat", "--mine", mine.authority)
    say(done.returncode, done.stdout, done.stderr)
    assert mine.synchronized()
    require(done.returncode == 0, f"all voters run and the mine is synchronized, but reseat says: {done.stderr}")
