"""An anchored mine with `--tolerated-faults 0`, as for a thin mesh, is paused for 10 s. Its three feeds run on.

A paused device "is wrong until it hears two neighbours or two feeds that ran on". With CONTROL=1 the roster has the
default of one fault, and the same pause.
"""

import contextlib
import time
from pathlib import Path

from _paused_tunnel import require_right_after
from rig import NtpServer
from rig.hosts import CONTROL, Guests, misses_by, say


def case(folder: Path) -> None:
    mine = Guests(folder, 5, reach=4, anchors=range(3), init=["--tolerated-faults", int(CONTROL)])
    with contextlib.ExitStack() as servers:
        for number in range(3):
            mine.feed(number, servers.enter_context(NtpServer()))
        mine.await_anchor()
        time.sleep(45)
        with mine.frozen(range(5), apart_s=0):
            time.sleep(10)
        time.sleep(15)
        stamp = mine.timed_stamp(4, "after")
        say(f"after 15 s, a stamp misses UTC by {misses_by(stamp, 'true_'):.1f} s; anchored is {stamp['anchored']}")
        require_right_after(mine, 90)
