"""Four sound devices report straight to gateway 0. A faulty gateway, which hears none of them, tells it by cable that
three of them accuse the fourth.

A gateway is believed about the devices that report to it, and no sound device accuses a sound one. So the fourth must
not be shown as flagged, and must get its GO. With CONTROL=1 the faulty gateway tells of nobody.
"""

import threading
import time
from pathlib import Path

from rig import Mine, require, until
from rig.faulty_device import CONTROL, Cable, Entry, command, varint, view


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 5], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    entries = {number: Entry.of(mine.stamp(number, "reading")[0].record) for number in (1, 2, 3)}

    def ask_for_go() -> str:
        return command("--device", mine.devices[0], "mine", "post-4", "--within-us", 20_000).stdout

    until(lambda: ask_for_go().startswith("GO"), "a first GO")
    cable = Cable(mine, 5, [0])

    def lie() -> None:
        while not CONTROL:
            cable.send(0, 0, b"".join(
                varint(number) + b"\0\0" + bytes([entry.log[1] % 256, 0, 0, 0, 1, 128 | 2, 0, 20, 255, 0, 0])
                + bytes(16)
                + varint(160) + varint(1) + entry.terms[11][:4] + b"\0\1\4" for number, entry in entries.items()))
            time.sleep(0.1)

    threading.Thread(target=lie, daemon=True).start()
    time.sleep(50)
    flagged_by = next(each["flagged_by"] for each in view(mine, 0)["devices"] if each["name"] == "post-4")
    require(not flagged_by
            and ask_for_go().startswith("GO"),
            f"gateway post-0 shows post-4 as flagged by {flagged_by}: {ask_for_go()}")
