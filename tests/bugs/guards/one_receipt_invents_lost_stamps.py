"""A faulty gateway sends another, by cable, its receipt for entry 1,000 of a sensor that has made one. It is then
revoked. The sensor stops cleanly, and all disks are collected.

Nothing of the sensor's is missing, so `audit` must not say so, and `timeline` must exit 0.
With CONTROL=1 the receipt is for the entry that exists.
"""

import signal
import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.faulty_device import CONTROL, Cable, Entry, Receipt, cable_request, command, delivery_s


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 5], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    entry = Entry.of(mine.stamp(2, "reading")[0].record)
    assert delivery_s(mine, 3, "test alarm", 90)
    cable = Cable(mine, 5, [0])
    until(cable.in_touch, "the cable")
    receipt = Receipt(entry.log, 0 if CONTROL else 1000, entry.hash(), 5, cable.key)
    cable.send(0, 1, cable_request(5, entry.log, [receipt.row()]))
    time.sleep(2)
    text("roster", "revoke", "--mine", mine.authority, "post-5")
    mine.install(0)
    mine.stop(2, how=signal.SIGTERM)
    mine.stop()
    text("collect", folder / "all", mine.archives[0], *mine.devices[:5], "--roster", mine.roster)

    audit, timeline = command("audit", folder / "all"), command("timeline", folder / "all")
    said = [line for line in audit.stdout.splitlines() if "..1000" in line]
    require(not said
            and timeline.returncode == 0,
            f"`audit` exits {audit.returncode}, and `timeline` {timeline.returncode}: {said}")
