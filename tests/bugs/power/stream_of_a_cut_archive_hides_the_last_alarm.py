"""A gateway acknowledges a gas alarm. Its power fails during the next commit, and it does not start again.

Right: `events` on its archive gives the alarm, or exits 1. With CONTROL=1 the power fails after that commit.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, archived, require, run, until
from rig.volatile_disks import COMMAND, CONTROL, Disk, blackout


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    archive = mine.archives[0]
    disk = Disk(archive.parent)
    mine.settle()
    alarm = mine.client(2).stamp(meshtime.Event.of(b"CH4=2.1%", label="gas", urgent=True))
    assert mine.client(2).wait_delivered(alarm.id)
    time.sleep(3)
    assert alarm.id in run(COMMAND, "events", archive).stdout

    disk.hold("*.open:*")
    mine.stamp(3, "tremor")
    until(disk.hits, "the next commit")
    if CONTROL:
        disk.release()
        time.sleep(2)
    blackout(mine, [disk])

    assert "gas" in archived(archive)
    said = run(COMMAND, "events", archive)
    require(alarm.id in said.stdout or said.returncode == 1,
            f"`events` exits {said.returncode} without the delivered alarm, and warns of {said.stderr!r}")
