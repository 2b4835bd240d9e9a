"""While the broker is down, a stuck sensor raises 3,000 alarms, five minutes' worth at ten a second. The broker comes
back, and a gas monitor then raises one.

Right (docs/readings.md): "A stuck sensor must not delay everybody's alarms", so the room has it within 30 s.
With CONTROL=1 the stuck sensor's stamps are readings.
"""

import os
import time
from pathlib import Path

import meshtime
from _bridge import Room
from rig import Mine, require, until, within

CONTROL = os.environ.get("CONTROL") == "1"
REPEATS, STUCK, MONITOR = 3000, 1, 2


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    room = Room(folder, settings=f"persistence true\npersistence_location {folder}/\n")
    room.bridge(mine.archives[0])
    room.broker.terminate()
    room.broker.wait()
    issued: list[meshtime.Stamp] = []
    while len(issued) < REPEATS:
        events = [meshtime.Event.of(b"door open", label="door", carry=True, urgent=not CONTROL)] * 50
        issued += [each for each in mine.client(STUCK).stamp_all(events) if isinstance(each, meshtime.Stamp)]
    assert mine.client(STUCK).wait_delivered(issued[-1].id, 200)
    time.sleep(45)  # So that this burst is not taken for the mine's steady rate.
    room.serve()
    until(room.messages, "the backlog")
    alarm = mine.client(MONITOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert mine.client(MONITOR).wait_delivered(alarm.id, 200)
    began = time.monotonic()
    within(150, lambda: room.has(alarm.id))
    waited = time.monotonic() - began
    require(waited < 30, f"a gas alarm that is called delivered waits {waited:.0f} s behind {len(room.messages()) - 1} "
                         f"repeats of one other sensor. The bridge said {room.said()!r}")
