"""A faulty device in a tunnel of 13 has each of its six neighbours sign for one small entry under each of 16,000 boots,
which is within what a device lends to one issuer. It then falls silent for good.

The neighbours must come to rest again. With CONTROL=1 the entries are of one boot.
"""

import os
import time
from pathlib import Path

from rig import Mine, require
from rig.faulty_device import CONTROL, Entry, Key, Radio, along, request, timeless_stamp

FAULTY, NEAR = 6, (3, 4, 5, 7, 8, 9)


def cpu_s(mine: Mine, number: int) -> float:
    fields = Path(f"/proc/{mine.running[number].pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def case(folder: Path) -> None:
    sound = [number for number in range(13) if number != FAULTY]
    mine = Mine(folder, 13, voters=sound)
    mine.start(*sound)
    mine.settle()
    terms = Entry.of(mine.stamp(5, "first")[0].record).terms
    key, radio = Key(mine.devices[FAULTY]), Radio(mine, FAULTY, terms[0])
    for count in range(1, 16_001):
        entry = Entry([FAULTY, 1, 0], terms, count) if CONTROL else Entry([FAULTY, count, 0], terms)
        entry.stamps = [timeless_stamp()]
        packet = along(b"\5" + request([entry.signed(key)])[1:])
        for neighbour in NEAR:
            radio.send(neighbour, packet)
        time.sleep(0.002)
    print(f"the faulty device sent each neighbour {radio.sent // len(NEAR) // 1000} kB")
    time.sleep(60)
    before, began, widest = {number: cpu_s(mine, number) for number in NEAR}, time.monotonic(), 0
    for _ in range(20):
        time.sleep(1)
        widest = max(widest, *(mine.client(number).now().interval.half_width_ns for number in sound))
    share = max(cpu_s(mine, number) - before[number] for number in NEAR) / (time.monotonic() - began)
    began = time.monotonic()
    mine.stamp(5, "reading")
    said = (f"a minute after the last frame, the busiest neighbour uses {share:.0%} of a core, a stamp takes "
            f"{time.monotonic() - began:.3f} s, and the widest half-width is {widest // 1000} us")
    print(said)
    require(share < 0.35, said)
