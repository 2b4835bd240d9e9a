"""Two gateways share a cable. Each archive has 64 MB, and one inode for each 16 kB, as ext4 has by default. A faulty
device sends 4,400 small entries, each under a new boot, and then a few large ones, so that each archive wants its next
file. It stops, and a sound sensor raises an alarm.

A tenth of the room must be kept from a flooding device, so the alarm must be delivered.
With CONTROL=1 it sends as many entries under one boot.
"""

import os
import time
from pathlib import Path

from rig import Mine, must, require, status
from rig.faulty_device import CONTROL, Entry, Key, Radio, delivery_s, inward, request, timeless_stamp


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 1], voters=[0, 1, 2, 3, 4])
    for archive in mine.archives.values():
        must("mount", "-t", "tmpfs", "-o", "size=64m,nr_inodes=4096,mode=700", "tmpfs", archive.parent)
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    terms = Entry.of(mine.stamp(2, "first")[0].record).terms
    assert delivery_s(mine, 2, "test alarm", 90)

    key, radio = Key(mine.devices[5]), Radio(mine, 5, terms[0])
    for count in range(1, 4400):
        entry = Entry([5, 1, 0], terms, count) if CONTROL else Entry([5, count, 0], terms)
        entry.stamps = [timeless_stamp()]
        radio.ask(count % 2, inward(count % 2, request([entry.signed(key)])), 10)
    parts = [bytes([fill]) * 16_000 for fill in range(15)]
    for gateway in (0, 1):
        known: set[bytes] = set()
        for count in range(1, 50):
            entry = Entry([5, 1, 0], terms, 5000 + count, parts=parts[:count], stamps=[timeless_stamp()])
            radio.ask(gateway, inward(gateway, request([entry.signed(key)], known=known)), 0.2)
    time.sleep(10)
    disks = [os.statvfs(archive) for archive in mine.archives.values()]
    print(f"after {radio.sent // 1000} kB on the air, the disks have "
          f"{[disk.f_bfree * disk.f_bsize >> 20 for disk in disks]} MB "
          f"and {[disk.f_ffree for disk in disks]} inodes free")
    require(delivery_s(mine, 2, "methane", 60),
            f"the alarm is not delivered in 60 s. The gateways warn: "
            f"{[status(mine.devices[each])['warnings'] for each in (0, 1)]}")
