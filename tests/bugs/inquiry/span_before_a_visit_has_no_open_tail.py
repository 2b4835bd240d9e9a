"""A sensor captures a trigger, and stamps it 15 s later with `--at`, which is allowed for two minutes. Between the two,
a collector reads every running device. The auditor asks that archive for the 4 s around the trigger.

Right: the span lists the sensor's open tail, as it does for any other log that ends within 160 s of it.
CONTROL=1 has the collector read the disks after a power cut.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, ask, require, text
from rig.inquiry import CONTROL, second_verifier


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    time.sleep(25)
    trigger = mine.client(2).capture()
    time.sleep(1)
    shot, = mine.stamp(1, "shot")
    time.sleep(12)
    if CONTROL:
        mine.stop()
    text("collect", archive, *mine.devices, "--key", mine.collector)
    if not CONTROL:
        alarm = mine.client(2).stamp(meshtime.Event.of(b"CH4", at=trigger, label="gas alarm"))
        assert alarm.answer.time_ns < shot.answer.time_ns
    made = ask("bundle", archive, "--around", shot.id, "--within-s", 2, "--out", folder / "bundle")
    cover = (folder / "bundle/README.html").read_text().partition("without a time</h2>\n<ul>\n")[2].splitlines()[0]
    require(any(each["device"] == 2 for each in made["missing"]),
            f"a gas alarm 1 s before the shot is in no row and no open tail. Under what is missing, the cover says "
            f"{cover}, and the bundle is {second_verifier(folder / 'bundle')}")
