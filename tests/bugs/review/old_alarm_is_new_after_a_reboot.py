"""A gateway has an alarm. A minute later it reboots, and its host's clock, which has no battery, is a day behind.

Right: the alarm is no younger than it was. `MeshtimeAlarm` fires for any that is under 600 s old.
WAIT_S sets that minute. With CONTROL=1 the clock is right.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import require, until
from rig.outside import CONTROL, alarm_ages, host_clock, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", urgent=True, label="gas"))
    until(alarm_ages, "the alarm")
    time.sleep(int(os.environ.get("WAIT_S", 60)))
    before, = alarm_ages()
    mine.stop(0, how=signal.SIGTERM)
    mine.launch(0, *host_clock(folder, 0 if CONTROL else -1))
    after = alarm_ages()
    require(all(age >= before for age in after), f"an alarm that was {before:.0f} s old is now {after} s old")
