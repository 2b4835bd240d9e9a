"""In a tunnel of 30 with no gateway, a device makes a stamp and is destroyed at once. A radio with no key then sends
each of its neighbours one frame, in its name, which says that all its stamps are clear.

The holders must send the stamp on, or else report it as exposed. With CONTROL=1 no such frame is sent.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, status
from rig.faulty_device import CONTROL, Entry, Radio, along, short_log, varint

SIZE, ISSUER = 30, 1


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE)
    mine.settle()
    time.sleep(20)
    stamp = mine.stamp(ISSUER, "roof fall")[0]
    mine.stop(ISSUER)
    entry = Entry.of(stamp.record)
    stranger = Radio(mine, ISSUER, entry.terms[0])
    for neighbour in () if CONTROL else (0, 2, 3, 4):
        stranger.send(neighbour, along(varint(1 | 8) + short_log(entry.log) + varint(1000)), rank=5)
    print(f"the stranger sent {stranger.sent} bytes")

    def holders() -> list[int]:
        found = []
        for number in sorted(mine.running):
            try:
                mine.client(number).get(stamp.id)
                found.append(number)
            except meshtime.Error:
                pass
        return found

    assert len(holders()) >= 2 and max(holders()) <= 4  # A slow neighbour has a third one asked.
    for _ in range(24):
        time.sleep(5)
        if max(holders()) >= 20:
            return
    exposed = {number: status(mine.devices[number])["records"]["exposed"] for number in holders()}
    require(any(exposed.values()),
            f"two minutes on, only devices {holders()} have the stamp, and `exposed` there is {exposed}")
