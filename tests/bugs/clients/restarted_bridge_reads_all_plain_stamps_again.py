"""A mine's geophones make plain stamps, which the bridge passes over, and it has had no alarm or reading meanwhile.
The bridge has kept up. It is then restarted, and an alarm is raised.

Right (docs/surface.md): the bridge goes on from where it was, and the alarm takes no longer than on any other day.
With CONTROL=1 one reading follows the plain stamps.
"""

import os
import time
from pathlib import Path

import meshtime
from _bridge import Room
from rig import must, require, until
from rig.surface import one_gateway

CONTROL = os.environ.get("CONTROL") == "1"
STAMPS = 400_000


def case(folder: Path) -> None:
    def delay_of(urgent: bool) -> float:
        stamp, began = mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=urgent)), time.monotonic()
        until(lambda: room.has(stamp.id), "the message")
        return time.monotonic() - began

    def work_done() -> list[str]:
        return Path(f"/proc/{bridge.pid}/io").read_text().split()[:2]

    must("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", folder)
    mine = one_gateway(folder, 4)
    room = Room(folder)
    bridge = room.bridge(mine.archives[0])
    delay_of(True)
    for _ in range(STAMPS // 10_000):
        last = mine.stamp(0, *["tremor"] * 10_000)[-1]
    assert mine.client(0).wait_delivered(last.id, 200)
    done = None
    while done != (done := work_done()):
        time.sleep(5)
    if CONTROL:
        delay_of(False)
        time.sleep(2)
    bridge.terminate()
    bridge.wait()
    cursor = (folder / "cursor").read_text()
    room.bridge(mine.archives[0])
    waited = delay_of(True)
    print(f"the alarm took {waited:.1f} s")
    require(waited < 15, f"an alarm waits {waited:.0f} s while {STAMPS} plain stamps are read again from {cursor}")
