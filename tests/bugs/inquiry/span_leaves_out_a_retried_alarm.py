"""A keyed alarm is lost with its device's disk, and its client repeats the key half a minute later.

That stamp signs that its event may have been at any earlier time. The timeline of the seconds around the alarm must
list it or name it. With CONTROL=1 the client saves a capture.
"""

import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, until
from rig.hosts import CONTROL

SECOND = 10**9


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0])
    mine.settle()
    monitor = mine.client(4)
    mine.cut([4], [0, 1, 2, 3, 5])
    at = monitor.now()
    alarm = meshtime.Event.of(b"CH4 2.1%", at.moment if CONTROL else None, "alarm 17", "gas", carry=True, urgent=True)
    monitor.stamp_all([alarm], timeout_s=1)
    mine.stop(4)
    mine.wipe(4)
    mine.heal()
    mine.stamp(2, "blast")
    mine.start(4)
    time.sleep(30)
    until(lambda: mine.synchronized(4), "the time after the start")
    retry = monitor.stamp(alarm)
    assert monitor.wait_delivered(retry.id, 60) and at.time_ns
    words = (BUILD / "bin/meshtime", "timeline", mine.archives[0], "--from", at.time_ns - 10 * SECOND,
             "--to", at.time_ns + 10 * SECOND)
    listed = run(*words)
    assert "blast" in listed.stdout, listed
    require(retry.id in listed.stdout + listed.stderr, f"the span in which it rang says only: {listed.stderr}")
