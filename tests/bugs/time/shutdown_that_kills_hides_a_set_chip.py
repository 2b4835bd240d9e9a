"""In a mine with `--calendar battery` and no feed, the chips have drifted 8 s from their hosts' clocks. All hosts are
shut down as an init other than systemd does it: SIGTERM, five seconds, SIGKILL, and then `hwclock --systohc`.

"The host was shut down in good order, and may have set a chip then: [it] widens its bounds." Right: later stamps fit
the time line of earlier ones. With CONTROL=1 the chips are not set.
"""

import signal
import time
from pathlib import Path

from rig.chips import CONTROL, TimeLine, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    behind = 8
    hide_chips()
    add_chip("rtc0", lambda: time.time() - behind)
    mine = battery_mine(folder)
    time.sleep(90)
    line = TimeLine(mine)
    for daemon in mine.running.values():
        daemon.send_signal(signal.SIGTERM)
    time.sleep(5)
    print("still handing over:", [number for number, daemon in mine.running.items() if daemon.poll() is None])
    cut_power(mine)
    behind *= CONTROL
    time.sleep(10)
    mine.start()
    line.require_kept()
