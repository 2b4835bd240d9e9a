"""A mine is off for two days after an alarm. A second device is then made a gateway, and rightly leaves that alarm off
its page. After another power cut, it starts 45 s before the rest. With HOW=off it was a gateway that was off at the
alarm, and only starts with the rest.

The view "leaves out any that took over a day to arrive". With CONTROL=1 there is a restart, and no second power cut.
"""

import os
import signal
import time
from pathlib import Path

from rig import Mine, archived, require, text, until
from rig.chips import add_chip, cut_power, hide_chips
from rig.fleet import CONTROL, at, change, raise_alarm, say, view

WAS_OFF = os.environ.get("HOW") == "off"


def case(folder: Path) -> None:
    hide_chips()
    skipped = [0]
    add_chip("rtc0", lambda: time.time() + skipped[0])
    mine = Mine(folder, 5, reach=4, gateways=[0, 4] if WAS_OFF else [0], voters=range(4),
                init=["--calendar", "battery"])
    mine.start(0, 1, 2, 3)
    mine.settle()
    raise_alarm(mine, 2, "methane")
    time.sleep(10)
    cut_power(mine)
    skipped[0] = 2 * 86400
    time.sleep(2)
    if not WAS_OFF:
        mine.settle()
        change(mine, 4, "gateway", "post-4")
        until(lambda: "records go to the archive" in mine.log(4), "the second archive")
        text("collect", mine.devices[4] / "archive", mine.archives[0])
        assert "methane" in archived(mine.devices[4] / "archive")
        time.sleep(20)
        assert not view(mine, 4)["alarms"]
        mine.stop(4, how=signal.SIGTERM) if CONTROL else cut_power(mine)
        mine.start(4)
        time.sleep(45)
    mine.start()
    mine.settle()
    time.sleep(20)
    alarms = [(each["label"], each["age_s"], each["delay_s"]) for each in view(mine, 4)["alarms"]]
    say([line for line in at(mine, 4, "metrics").stdout.splitlines() if line.startswith("meshtime_mine_alarm")])
    require(not alarms, f"an alarm of two days ago rings as new: {alarms}")
