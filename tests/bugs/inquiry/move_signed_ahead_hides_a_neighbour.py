"""A sensor's move is signed in the office. Before anybody has moved it or installed that roster, it stamps an alarm
5 m from a blast. Both records name the roster in which it is still there.

Right: the timeline of the blast's surroundings has the alarm, as it has in 0.5.
CONTROL=1 signs the move after the blast.
"""

import time
from pathlib import Path

from rig import Mine, require, text
from rig.inquiry import CONTROL, collected, timeline

SENSOR = 4


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)

    def move(device: int, zone: str, x: int) -> None:
        text("roster", "move", device, zone, "--place", zone, "--x", x, "--y", 0, "--z", 0, "--mine", mine.authority)

    for device in range(5):
        move(device, "level-3", 5 if device == SENSOR else 0)
    mine.install(*range(5))
    mine.settle()
    if not CONTROL:
        move(SENSOR, "level-5", 500)
    time.sleep(15)
    blast, = mine.stamp(1, "blast")
    mine.stamp(SENSOR, "gas alarm")
    if CONTROL:
        move(SENSOR, "level-5", 500)
    listed, done = timeline(collected(mine), "--around", blast.id, "--within-m", 50)
    labels = [row["label"] for row in listed]
    require("gas alarm" in labels, f"within 50 m of the blast are only {labels}, with exit {done.returncode}")
