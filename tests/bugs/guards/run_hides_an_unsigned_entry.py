"""A gateway checks only the last signature of a run. A faulty device sends it runs in which an earlier one is wrong.

Neither of two archives may keep such an entry, and no alarm may be shown for it. The sound entries must arrive.
"""

import struct
from pathlib import Path

from rig import Mine, archived, eventually, require
from rig.faulty_device import (HEALTH, Entry, Key, Radio, delivery_s, inward, public_key, request, shown_alarms, sized,
                               timeless_stamp, varint)

FAULTY, HAS_A_SEAL = 5, 7


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 1], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    terms = Entry.of(mine.stamp(2, "first")[0].record).terms
    assert delivery_s(mine, 2, "test alarm", 90)
    key, radio = Key(mine.devices[FAULTY]), Radio(mine, FAULTY, terms[0])

    def send_run(boot: int, urgent: bool) -> None:
        run: list[Entry] = []
        for seq, label in enumerate(("before", "unsigned", "after")):
            stamp = timeless_stamp(f"{label} {boot}", seq + 1, urgent)
            run.append(Entry([FAULTY, boot, 0], terms, seq, run[-1].hash() if run else bytes(32), stamps=[stamp]))
            run[-1].signed(key)
        run[1].signature = run[0].signature
        body = request(run)
        seal = key.mac(public_key(mine, 0), b"meshtime request" + varint(FAULTY) + struct.pack(">Q", 0) + body)
        packet = inward(0, body)
        head = bytes([packet[0] | HAS_A_SEAL << 4]) + varint(HEALTH) + sized(seal)
        radio.send(0, head + packet[1:])

    send_run(1, urgent=True)
    send_run(2, urgent=False)
    for gateway, archive in mine.archives.items():
        eventually(30, lambda: {"before 2", "after 2"} <= set(archived(archive)), "sound entries are not archived")
        kept = [label for label in (*archived(archive), *shown_alarms(mine, gateway)) if label.startswith("unsigned")]
        require(not kept, f"gateway {gateway} has entries that nobody signed: {kept}")
