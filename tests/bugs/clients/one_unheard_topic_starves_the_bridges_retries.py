"""A control room subscribes to the alarms of its own gas monitor. Another sensor, to which nobody subscribes, raises
an alarm each second. The broker is restarted, and the monitor raises an alarm before the room has subscribed again.

Right (docs/surface.md, MQTT): the bridge "repeats such an alarm for ten minutes", so the room gets it.
With CONTROL=1 the other sensor is quiet.
"""

import os
import threading
import time
from pathlib import Path

import meshtime
from _bridge import Room
from rig import Mine, require, until, within

CONTROL = os.environ.get("CONTROL") == "1"
MONITOR, OTHER = 2, 3


def case(folder: Path) -> None:
    def alarm(device: int) -> str:
        return str(mine.client(device).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True)).id)

    def keep_ringing() -> None:
        while not CONTROL and not done.wait(1):
            alarm(OTHER)

    mine, done = Mine(folder, 4, gateways=[0]), threading.Event()
    mine.settle()
    first = alarm(MONITOR)
    room = Room(folder, f"mine/alarms/{first.split('-')[0]}")
    room.bridge(mine.archives[0])
    until(lambda: room.has(first), "the first alarm")
    threading.Thread(target=keep_ringing, daemon=True).start()
    room.listener.kill()
    room.broker.kill()
    room.broker.wait()
    room.serve()
    time.sleep(3)
    second = alarm(MONITOR)
    time.sleep(3)
    room.listen()
    heard = within(60, lambda: room.has(second))
    done.set()
    require(heard, f"the room has no alarm 60 s after it subscribed again. Once the other sensor is quiet, it "
                   f"{'comes' if within(30, lambda: room.has(second)) else 'does not come'}. The bridge said "
                   f"{room.said()!r}")
