"""The one gateway's daemon is paused for 100 s, and goes on.

Right: until it has news it knows nothing. It calls no device dead or cut off, and does not blame its archive's disk.
"""

import signal
import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import kinds


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0], voters=range(1, 8))
    mine.settle()
    until(lambda: "starting" not in kinds(mine, 0), "every device to report")
    mine.running[0].send_signal(signal.SIGSTOP)
    time.sleep(100)
    mine.running[0].send_signal(signal.SIGCONT)
    said = set().union(*(kinds(mine, 0) for _ in range(20)))
    require(not said & {"silent", "cut_off", "archive_failing"}, f"after its pause the gateway finds {sorted(said)}")
