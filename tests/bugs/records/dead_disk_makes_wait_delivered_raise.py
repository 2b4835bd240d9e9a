"""A fall cuts a sensor off. It raises an alarm as the manual shows, and its disk dies during the wait.

`wait_delivered` must give False at its timeout, so that the local siren sounds. With CONTROL=1 the disk is sound.
"""

import time
from pathlib import Path

import meshtime
from rig import Broken
from rig.fleet import CONTROL
from rig.sites import Site


def case(folder: Path) -> None:
    mine = Site(folder, 7, gateways=[0], mortal=[6])
    mine.settle()
    mine.cut(range(4), range(4, 7))
    sensor = mine.client(6)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True))
    if not CONTROL:
        mine.kill_disk(6)
    began = time.monotonic()
    try:
        assert not sensor.wait_delivered(alarm.id, timeout_s=30)
    except meshtime.Error as error:
        raise Broken(f"after {time.monotonic() - began:.0f} s, wait_delivered raises {error!r}") from error
