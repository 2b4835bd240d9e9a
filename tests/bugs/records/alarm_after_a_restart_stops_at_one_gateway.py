"""Two gateways have no cable, and the radio between them is sound. A sensor beside the deep one restarts, and raises
an alarm as it comes up.

"An alarm is sent until two gateways have it", and needs two to be delivered if a second is in reach. So the portal
must show it within 30 s of `wait_delivered`. With CONTROL=1 the sensor does not restart.
"""

import time
from pathlib import Path

from rig import Mine, require, until, within
from rig.fleet import CONTROL, raise_alarm, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9])
    for gateway, archive in mine.archives.items():
        mine.settings[gateway]["gateway"] = {"archive": str(archive)}
    mine.settle()

    def both_are_in_reach() -> bool:
        test = raise_alarm(mine, 7, "test")
        return within(10, lambda: shows(mine, 0, test) and shows(mine, 9, test))

    for label in ("methane", "smoke", "fire"):
        until(both_are_in_reach, "an alarm at both gateways")
        if not CONTROL:
            mine.stop(7)
            mine.start(7)
        alarm = raise_alarm(mine, 7, label)
        began = time.monotonic()
        shown = within(30, lambda: shows(mine, 0, alarm))
        say(f"the portal {'shows' if shown else 'still lacks'} {label} after {time.monotonic() - began:.0f} s")
        require(shown, "30 s after an alarm was delivered, the portal's gateway does not show it")
