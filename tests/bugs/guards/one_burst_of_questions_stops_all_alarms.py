"""Two gateways share a cable, and have archived 1,024 entries of a tremor sensor's. A radio with no key then sends one
burst of about 60 kB: 2,048 requests, in made-up names, that every archive read those entries again. It sends no more.
Five seconds later a gas sensor raises an alarm.

The alarm must reach a gateway within 30 s. With CONTROL=1 the requests ask for no entries to be read.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require, status, until
from rig.faulty_device import CONTROL, HEALTH, Entry, Radio, delivery_s, devices, short_log, sized, varint, view


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0, 1], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    entry = None
    while not entry or entry.seq < 1024:
        events = [meshtime.Event.of(os.urandom(32), carry=True) for _ in range(2048)]
        entry = Entry.of([each for each in mine.client(2).stamp_all(events)
                          if isinstance(each, meshtime.Stamp)][-1].record)
    until(lambda: min(view(mine, gateway)["archived"] for gateway in (0, 1)) > entry.seq, "the archives")
    print(f"in calm an alarm takes {delivery_s(mine, 3, 'test alarm', 90):.2f} s")

    stranger = Radio(mine, 5, entry.terms[0])
    for name in range(1000, 1064):
        asks = [varint(1 | 32 | 2048) + short_log(entry.log) + os.urandom(8) + varint(0)
                + varint(0 if CONTROL else 1024)
                for _ in range(32)]
        stranger.send(0,
                      b"".join(bytes([128 | HEALTH << 4 | 1 << 2, 0, 0, 0]) + devices([name]) + sized(ask)
                               for ask in asks))
        time.sleep(0.01)
    time.sleep(5)
    said = [(view(mine, gateway)["archiving"], status(mine.devices[gateway])["warnings"]) for gateway in (0, 1)]
    took = delivery_s(mine, 3, "methane", 200)
    print(f"the stranger sent {stranger.sent // 1000} kB, and the alarm took {took} s")
    require(took and took < 30, f"the alarm took {round(took) if took else 'over 200'} s. "
                                f"The gateways' `archiving` and warnings were {said}")
