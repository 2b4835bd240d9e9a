"""Three devices at a tunnel's end die. A faulty gateway says by cable that they now report there.

Right: the other gateway finds fault with each, and not only with the one that two living neighbours have lost.
"""

import threading
import time
from pathlib import Path

from rig import Mine, eventually, until
from rig.faulty_device import Cable, Entry, varint
from rig.fleet import view

DEAD, LIAR = (4, 5, 6), 7


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=2, gateways=[0, LIAR], voters=range(4))
    mine.start(*range(LIAR))
    mine.settle()
    entries = {device: Entry.of(mine.stamp(device, "reading")[0].record) for device in DEAD}

    def well() -> list[int]:
        time.sleep(1)
        return [each["device"] for each in view(mine, 0)["devices"]
                if each["device"] in DEAD and each["status"] == "synchronized"]

    until(lambda: len(well()) == len(DEAD), "their reports")
    time.sleep(45)  # Their neighbours name them in theirs.
    mine.stop(*DEAD)
    cable = Cable(mine, LIAR, [0])

    def lie() -> None:
        while True:
            for device in (*DEAD, LIAR):
                entry = entries.get(device, entries[DEAD[0]])
                cable.send(0, 0, varint(device) + b"\0\0" + bytes([entry.log[1] % 256, 0, 0, 0, 1, 2, 0, 20, 255, 0, 0])
                           + bytes(16) + varint(160) + varint(1) + entry.terms[11][:4] + b"\0")
            time.sleep(0.5)

    threading.Thread(target=lie, daemon=True).start()
    time.sleep(100)
    try:
        eventually(80, lambda: not well(), "a device that died three minutes ago is shown as well")
    finally:
        print(well(), view(mine, 0)["findings"])
