"""Two sensors stamp beside a fall, and the roster is brought up to date afterwards.

post-1 had been carried to 5 m from the fall, which is entered with `roster move --since`.
post-2 had no zone or coordinates at the time, and is moved to another level afterwards.

Right: `--within-m 50` lists both, and `--place level-3` lists post-2 ("keep any other device whose position is
unknown"). Nor is post-2's stamp put at the place that it was moved to later.
CONTROL=1 enters the first move before the fall, and leaves out the second.
"""

import time
from pathlib import Path

from rig import Mine, require, text
from rig.inquiry import CONTROL, collected, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)

    def move(name: str, zone: str, x: int, *more: object) -> None:
        text("roster", "move", "--mine", mine.authority, name, zone, "--x", x, "--y", 0, "--z", 0, "--place",
             f"{zone} at {x} m", *more)

    move("post-0", "level-3", 600)
    move("post-1", "level-1", 2000)
    if CONTROL:
        move("post-1", "level-3", 605)
    mine.install(*range(5))
    time.sleep(2)
    since = f"@{int(time.time())}"
    mine.settle()
    time.sleep(5)
    fall, = mine.stamp(0, "roof fall")
    mine.stamp(1, "gas alarm")
    mine.stamp(2, "tremor")
    time.sleep(5)
    if not CONTROL:
        move("post-1", "level-3", 605, "--since", since)
        move("post-2", "level-9", 5000)
    archive = collected(mine)
    near, done = timeline(archive, "--around", fall.id, "--within-m", 50)
    there, _ = timeline(archive, "--around", fall.id, "--place", "level-3")
    places = {row["label"]: row["place"] for row in timeline(archive)[0]}
    near, there = ([row["label"] for row in each] for each in (near, there))
    print(places, done.stderr)
    require(len(near) == len(there) == 3 and "level-9" not in places["tremor"],
            f"--within-m lists {near} and exits {done.returncode}; --place lists {there}; the places are {places}")
