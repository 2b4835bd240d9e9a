"""A fall cuts a sensor off, and it raises an alarm. Its disk is carried out, and collected into the gateway's archive.

"Every gateway shows an urgent stamp as soon as one has it." With CONTROL=1 there is no fall.
"""

from pathlib import Path

import meshtime
from rig import Mine, archived, require, text, within
from rig.fleet import CONTROL, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0])
    mine.settle()
    if not CONTROL:
        mine.cut(range(4), range(4, 7))
    sensor = mine.client(6)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    assert sensor.wait_delivered(alarm.id, timeout_s=60 if CONTROL else 1) == CONTROL
    mine.stop(4, 5, 6)
    text("collect", mine.archives[0], mine.devices[6])
    assert "methane" in archived(mine.archives[0])
    shown = within(60, lambda: shows(mine, 0, alarm.id))
    mine.stop(0)
    mine.start(0)
    say("it is shown after a restart:", within(60, lambda: shows(mine, 0, alarm.id)))
    require(shown, "a minute after its archive got an alarm, the gateway does not show it")
