"""A device that reported straight to gateway 0 dies. A faulty gateway says by cable that it now reports there."""

import threading
import time
from pathlib import Path

from rig import Mine, eventually, until
from rig.faulty_device import CONTROL, Cable, Entry, varint
from rig.fleet import say, view

DEAD = 4


def play(folder: Path, hears_it: bool) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 5], voters=range(4))
    mine.start(*range(5))
    mine.settle()
    entry = Entry.of(mine.stamp(DEAD, "reading")[0].record)

    def shown() -> dict[str, object]:
        time.sleep(1)
        return dict(next(each for each in view(mine, 0)["devices"] if each["device"] == DEAD))

    until(lambda: shown()["status"] == "synchronized", "its report")
    time.sleep(45)  # Its neighbours name it in theirs.
    mine.stop(DEAD)
    cable = Cable(mine, 5, [0])

    def report(device: int, beside: int) -> bytes:
        return (varint(device) + b"\0\0" + bytes([entry.log[1] % 256, beside, 0, 0, 1, 2, 0, 20, 255, 0, 0])
                + bytes(16) + varint(160) + varint(1) + entry.terms[11][:4] + b"\0")

    def lie() -> None:
        while not CONTROL:
            cable.send(0, 0, report(DEAD, 0))
            cable.send(0, 0, report(5, DEAD + 1 if hears_it else 0))
            time.sleep(0.5)

    threading.Thread(target=lie, daemon=True).start()
    time.sleep(100)
    try:
        eventually(80, lambda: shown()["problems"], "a device that died three minutes ago is shown as well")
    finally:
        say(shown(), view(mine, 0)["findings"])
