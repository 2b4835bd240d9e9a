"""On one branch of a forked roster, a sensor is moved to level-3, stamps an alarm there, and is then moved on.
The branches are merged from the other folder.

Right: the timeline of level-3, or of the blast's surroundings, has the alarm.
CONTROL=1 merges from the folder that signed the moves.
"""

import shutil
import time
from pathlib import Path

from meshtime import Event
from rig import Mine, require, text
from rig.fleet import change, spread
from rig.inquiry import CONTROL, collected, meshtime_run, timeline

SENSOR = 4


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)

    def site(device: int, zone: str, x: int) -> tuple[object, ...]:
        return "move", device, zone, "--place", zone, "--x", x, "--y", 0, "--z", 0

    for device in range(5):
        text("roster", *site(device, *(("store", 900) if device == SENSOR else ("level-3", 0))),
             "--mine", mine.authority)
    mine.install(*range(5))
    mine.settle()
    office = shutil.copytree(mine.authority, folder / "office")
    text("roster", "rename", 0, "portal", "--mine", office)
    change(mine, 0, *site(SENSOR, "level-3", 5))
    spread(mine)
    time.sleep(2)
    box, sensor = mine.client(1), mine.client(SENSOR)
    fired, sensed = box.capture(), sensor.capture()  # Within a second, however long a stamp takes.
    blast = box.stamp(Event.of(b"blast", at=fired, label="blast"))
    sensor.stamp(Event.of(b"gas alarm", at=sensed, label="gas alarm"))
    time.sleep(2)
    change(mine, 0, *site(SENSOR, "level-5", 500))
    archive = collected(mine)
    ours, theirs = (mine.authority, office) if CONTROL else (office, mine.authority)
    text("roster", "merge", "--mine", ours, theirs / "roster", *(f"--alive={each}" for each in range(5)))
    meshtime_run("collect", archive, *mine.devices, "--roster", ours / "roster")
    assert [row["place"] for row in timeline(archive)[0] if row["label"] == "gas alarm"] == ["level-3"]
    missed = []
    for words in (("--place", "level-3"), ("--within-m", 50)):
        listed, done = timeline(archive, "--around", blast.id, "--within-s", 1, *words)
        if "gas alarm" not in [row["label"] for row in listed]:
            missed.append(f"{words[0]} {words[1]} (exit {done.returncode})")
    require(not missed, f"the alarm was signed at level-3, 5 m from the blast, and is left out by {missed}")
