"""A fall cuts three devices off. A crew replaces the sensor there, with the authority's laptop, and the new unit raises
an alarm. Its disk is carried out and collected into the gateway's archive. The roster is installed there 20 s later.

"Every gateway shows an urgent stamp as soon as one has it." With CONTROL=1 the roster is installed first.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, archived, require, text, until, within
from rig.fleet import CONTROL, change, new_unit, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0], voters=range(4))
    mine.settle()
    mine.cut(range(4), range(4, 8))
    mine.stop(7)
    change(mine, 6, "admit", new_unit(mine, 7), "--replaces", "post-7")
    until(lambda: mine.answers(7), "the new unit to join")
    alarm = mine.client(7).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    mine.stop(4, 5, 6, 7)
    if CONTROL:
        mine.install(0)
    say(text("collect", mine.archives[0], mine.devices[7]))
    assert "methane" in archived(mine.archives[0])
    time.sleep(20)
    mine.install(0)
    shown = within(90, lambda: shows(mine, 0, alarm.id))
    say(mine.log(0))
    mine.stop(0)
    mine.start(0)
    say("it is shown after a restart:", within(60, lambda: shows(mine, 0, alarm.id)))
    require(shown, "the gateway's archive has an alarm, and it has had the roster for 90 s, but it does not show it")
