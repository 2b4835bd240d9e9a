"""Ten guests with no feed. The first five have chips, and the other five are the voters. During a cut between them all
are paused for 20 s, and their dates are put right as they wake. All five chips show it. A minute later the daemons of
two of those are restarted, and then the cut heals.

Right: device 0, which found the pause and never restarted, gives no interval that leaves it out.
With CONTROL=1 nobody restarts.
"""

import time
from pathlib import Path

from _hosts import Hosts
from rig import require, within
from rig.hosts import CONTROL, half_width_us

SIZE, PAUSE_S = 10, 20
CHIPS, VOTERS = range(5), range(5, SIZE)


def case(folder: Path) -> None:
    mine = Hosts(folder, SIZE, 3, chipless=VOTERS, voters=VOTERS)
    mine.settle()
    time.sleep(10)
    before = mine.timed_stamp(0, "before")
    mine.cut(CHIPS, VOTERS)
    time.sleep(5)
    with mine.frozen(range(SIZE), apart_s=0, dates_put_right=True):
        time.sleep(PAUSE_S)
    mine.watch(60)
    assert all(daemon.poll() is None for daemon in mine.running.values()), mine.running
    for number in () if CONTROL else (3, 4):
        mine.stop(number)
        mine.start(number)
    mine.watch(20)
    mine.heal()
    mine.watch(70)
    if not within(60, lambda: time.sleep(2) or mine.json(0, "now")["time_ns"]):
        return print("it gives no time")
    after = mine.timed_stamp(0, "after")
    least, most = after["asked"] - before["answered"], int(after["latest_ns"]) - int(before["earliest_ns"])
    require(most >= least * 0.9995, f"stamps {least / 1e9:.1f} s apart are proven at most {most / 1e9:.1f} s apart. "
                                    f"The second is {after['status']}, +-{half_width_us(after)} us")
