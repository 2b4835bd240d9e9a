"""All devices of a mine with no feed are guests of one hypervisor, which pauses them for 10 s. `guest.c` is the model.
The pauses are just equal, as links would show any difference.

Right: `compare` gives no gap across the pause that misses the true one. With CHIP=1 the roster rates calendars as
`battery`, and each guest's chip runs on, as the hypervisor's would. With CONTROL=1 all the clocks run on.
"""

import json
import os
import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Guests, command, fit_chip, half_width_us, say

CHIP = os.environ.get("CHIP") == "1"
SIZE = 6


def case(folder: Path) -> None:
    if CHIP:
        fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=SIZE - 1, gateways=[0], init=["--calendar", "battery"] * CHIP)
    mine.survey()
    mine.settle()
    time.sleep(45)
    shot = mine.timed_stamp(3, "shot")
    with mine.frozen(range(SIZE), clocks_too=not CONTROL, apart_s=0):
        time.sleep(10)
    time.sleep(15)
    fall = mine.timed_stamp(4, "fall")
    time.sleep(70)
    say(mine.view(0)["verdict"], [mine.json(number, "status")["warnings"] for number in range(SIZE)])
    mine.stop()
    command("collect", folder / "archive", *mine.devices, mine.archives[0], "--roster", mine.roster)
    say(command("compare", shot["id"], fall["id"], "--archive", folder / "archive").stdout)
    compared = command("compare", shot["id"], fall["id"], "--archive", folder / "archive", "--json")
    gap = json.loads(compared.stdout)
    assert compared.returncode == gap["in_doubt"], compared  # A known pause puts stamps near it in doubt.
    least = fall["asked"] - shot["answered"]
    require(gap["gap_most_ns"] is None or int(gap["gap_most_ns"]) >= least,
            f"stamps {least / 1e9:.3f} s apart are proven at most {int(gap['gap_most_ns'] or 0) / 1e9:.3f} s apart. "
            f"The second is {fall['status']}, +-{fall['time_ns'] and half_width_us(fall)} us")
