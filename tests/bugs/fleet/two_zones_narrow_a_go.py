"""A blast on level-3 and the ramp is cleared with `mine --place 'level-3; ramp'`, as zones are written everywhere else.

One controller is dead in each of the two zones. The command must take both zones or exit 2, as "a slip cannot narrow
the question". With CONTROL=1, each zone is asked by itself.
"""

from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, WIDE, at, change, goes, say, spread

ZONES = ("surface", "ramp", "ramp", "level-3/ramp", "level-3/ramp", "level-3/east", "level-3/east", "level-3/west")


def case(folder: Path) -> None:
    mine = Mine(folder, len(ZONES), reach=7, gateways=[0])
    for number, zone in enumerate(ZONES):
        change(mine, 0, "move", f"post-{number}", zone)
    mine.settle()
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "level-3") and goes(mine, 0, "--place", "ramp"), "a GO")
    mine.stop(1, 6)
    say(at(mine, 0, "mine", "--place", "level-3", "--place", "surface", *WIDE))
    for place in ("level-3", "ramp") if CONTROL else ("level-3; ramp", "level-3,ramp"):
        done = at(mine, 0, "mine", "--place", place, *WIDE)
        say(repr(place), done.returncode, done.stdout, done.stderr)
        require(done.returncode != 0, f"'{place}' gets a GO, with a dead device in each of those zones")
