"""A control room with a lasting session is away while 1,100 readings and then an alarm are published.

Right: it gets the alarm when it is back, or the bridge says that it may not. With CONTROL=1 there are 100 readings.
"""

import os
from pathlib import Path

import meshtime
from _bridge import Room
from rig import Mine, require, until, within

READINGS = 100 if os.environ.get("CONTROL") == "1" else 1100


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    room = Room(folder)
    room.listener.kill()
    room.listener.wait()
    watcher = room.start("passed", "mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/#", "-q", "1")
    until(lambda: (folder / "broker").read_text().count(" as auto-") > 0, "the watcher")
    room.bridge(mine.archives[0])
    events = [meshtime.Event.of(b"%d" % each, carry=True) for each in range(READINGS)]
    last = mine.client(1).stamp_all(events, timeout_s=200)[-1].id
    until(lambda: f'"{last}"' in (folder / "passed").read_text(), "the readings")
    alarm = mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True)).id
    until(lambda: f'"{alarm}"' in (folder / "passed").read_text(), "the alarm")
    watcher.kill()
    room.listen()
    require(within(20, lambda: room.has(alarm)) or "alarms" in room.said(), "the alarm is dropped unsaid")
