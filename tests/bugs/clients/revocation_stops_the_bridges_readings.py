"""A geophone that has made 4,000 plain stamps, seven minutes' worth, is revoked. The bridge passed over them all.
A sound gas monitor then makes a reading.

Right (docs/surface.md): new events do not wait for later verdicts, so the room gets the reading within a minute.
With CONTROL=1 nothing is revoked.
"""

import os
import time
from pathlib import Path

import meshtime
from _bridge import Room
from rig import Mine, require, text, until, within

CONTROL = os.environ.get("CONTROL") == "1"
STAMPS, GEOPHONE, MONITOR = 4000, 5, 2


def case(folder: Path) -> None:
    def reading() -> str:
        stamp = mine.client(MONITOR).stamp(meshtime.Event.of(b"CH4 0.9%", carry=True))
        assert mine.client(MONITOR).wait_delivered(stamp.id, 200)
        return str(stamp.id)

    mine = Mine(folder, 6, reach=5, gateways=[0], voters=range(5))
    mine.settle()
    room = Room(folder)
    room.bridge(mine.archives[0])
    assert mine.client(GEOPHONE).wait_delivered(mine.stamp(GEOPHONE, *map(str, range(STAMPS)))[-1].id, 200)
    first = reading()
    until(lambda: room.has(first), "the first reading")
    if not CONTROL:
        text("roster", "revoke", "--mine", mine.authority, f"post-{GEOPHONE}")
        mine.install(0)
        until(lambda: len(room.messages()) > 300, "the doubts")
    second, began = reading(), time.monotonic()
    within(200, lambda: room.has(second))
    waited = time.monotonic() - began
    require(waited < 60, f"a reading waits {waited:.0f} s behind {len(room.messages()) - 2} doubts on stamps that "
                         f"were never published. The bridge said {room.said()!r}")
