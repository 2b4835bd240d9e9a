"""The broker's access list lacks four new sensors, which have raised 25 alarms each. While the control room has yet to
subscribe after a restart, a gas monitor that is on the list raises 40 alarms. The room then subscribes.

Right (docs/surface.md, MQTT): the bridge keeps trying a refused message "while other messages go on", and repeats an
alarm that had no subscriber. With CONTROL=1 the new sensors raise none.
"""

import os
import time
from pathlib import Path

import meshtime
from _bridge import Room
from rig import Mine, require, until, within

CONTROL = os.environ.get("CONTROL") == "1"
MONITOR, NEW = 1, (2, 3, 4, 5)


def case(folder: Path) -> None:
    def alarms(device: int, count: int) -> list[str]:
        client = mine.client(device)
        ids = [client.stamp(meshtime.Event.of(b"CH4 %d" % n, label="gas", carry=True, urgent=True)).id
               for n in range(count)]
        assert client.wait_delivered(ids[-1], 100)
        return ids

    mine = Mine(folder, 6, gateways=[0])
    mine.settle()
    first = alarms(MONITOR, 1)[0]
    (folder / "acl").write_text(f"topic read mine/#\ntopic write mine/alarms/{first.split('-')[0]}\n")
    room = Room(folder, settings=f"acl_file {folder}/acl\n")
    room.bridge(mine.archives[0])
    until(lambda: room.has(first), "the first alarm")
    for device in () if CONTROL else NEW:
        alarms(device, 25)
    room.listener.kill()
    room.broker.kill()
    room.broker.wait()
    room.serve()
    raised = alarms(MONITOR, 40)
    time.sleep(8)
    room.listen()
    within(75, lambda: all(map(room.has, raised)))
    missing = [each for each in raised if not room.has(each)]
    require(not missing, f"the room lacks {len(missing)} of 40 permitted alarms 75 s after it subscribed. "
                         f"The bridge said {room.said()!r}")
