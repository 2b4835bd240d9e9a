"""After a blackout, a gateway's host is two days behind when an alarm arrives.
Its clock is set, and its daemon restarts.

Right: a gateway keeps an alarm "for a day" (docs/watching.md). With CONTROL=1 the clock was always right.
"""

import signal
import time
from pathlib import Path

import meshtime
from rig import eventually, until
from rig.outside import CONTROL, alarm_ages, host_clock, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    mine.stop(0)
    mine.launch(0, *host_clock(folder, 0 if CONTROL else -2))
    mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", urgent=True, label="gas"))
    until(alarm_ages, "the alarm")
    time.sleep(10)
    before, = alarm_ages()
    mine.stop(0, how=signal.SIGTERM)
    mine.start(0)
    eventually(30, alarm_ages, f"an alarm that was {before:.0f} s old is gone from the gateway")
