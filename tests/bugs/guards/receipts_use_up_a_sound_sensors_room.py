"""A faulty device holds copies of a gas sensor's entries. It sends those to a gateway again and again, each time with
new receipts of its own. Two gateways share a cable, and each archive has 8 MB. The faulty device then stops, and the
sensor raises an alarm.

A tenth of the room must be kept for others than the flooding device, so the alarm must be delivered.
With CONTROL=1 it floods with entries of its own, until it is refused.
"""

import os
import random
import shutil
from pathlib import Path

from rig import Mine, must, require, status
from rig.faulty_device import CONTROL, Entry, Key, Radio, Receipt, delivery_s, inward, request, timeless_stamp


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 1], voters=[0, 1, 2, 3, 4])
    for archive in mine.archives.values():
        must("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs", archive.parent)
    mine.start(0, 1, 2, 3, 4)
    copies = [Entry.of(mine.stamp(2, f"reading {number}")[0].record) for number in range(200)]
    assert delivery_s(mine, 2, "test alarm", 90)

    def refusals() -> list[str]:
        return [each for gateway in (0, 1) for each in status(mine.devices[gateway])["warnings"]
                if "kept for others" in each]

    terms = copies[0].terms
    key, radio = Key(mine.devices[5]), Radio(mine, 5, terms[0])
    for count in range(1, 3000):
        if CONTROL:
            body = request([Entry([5, 1, 0], terms, count, parts=[os.urandom(9000)],
                                  stamps=[timeless_stamp()]).signed(key)])
        else:
            some = copies[(first := random.randrange(188)):first + 12]
            body = request(some, [[Receipt(each.log, each.seq, each.hash(), 5, key, 15)] for each in some])
        assert radio.ask(0, inward(0, body), 60)
        if count % 20 == 0 and len(refusals()) == 2:
            break
    print(f"after {radio.sent // 1000} kB, {shutil.disk_usage(mine.archives[0]).free // 1000} kB are free: "
          f"{refusals()}")
    require(delivery_s(mine, 2, "methane", 60),
            f"the sound sensor, device 2, gets no alarm delivered in 60 s: {refusals()}")
