"""Each host's first chip is kept right but has no battery, and its second is slow to answer after the blackout.

The second carries the time, and the gap across the blackout says that it rests on calendars.
"""

import time
from pathlib import Path

from _chip import add_chip, hide_chips, require_one_time_line
from rig import SOURCE, Mine, ask, require, rows, run, status, text
from rig.chips import RATED_CHIPS

YEAR_2000 = 946_684_800


def case(folder: Path) -> None:
    lost, stuck = 0.0, False
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    add_chip("rtc1", lambda: 0 if stuck else time.time() + 77.3)
    mine = Mine(folder, 5, reach=4, init=RATED_CHIPS)
    mine.settle()
    before, = mine.stamp(0, "before")

    def blackout() -> None:
        nonlocal lost, stuck
        lost = time.time() - YEAR_2000
        stuck = True
        time.sleep(1)
        mine.start()
        require(any("rtc0 has lost its date" in each for each in status(mine.devices[0])["warnings"]), "no warning")
        stuck = False

    require_one_time_line(mine, blackout)
    after, = mine.stamp(1, "after")
    mine.stamp(2, "last")
    mine.stop()
    archive, table = folder / "archive", folder / "events.csv"
    text("collect", archive, *mine.devices, "--roster", mine.roster)
    text("timeline", archive, "--csv", table)
    require([row["basis"] == "calendars" for row in rows(table)] == [False, True, False], "the timeline does not say")
    require(ask("compare", before.id, after.id, "--archive", archive)["basis"] == "calendars", "compare does not say")
    text("bundle", archive, "--out", folder / "bundle")
    checked = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-m", "verifier.bundle", folder / "bundle")
    require(checked.returncode == 0, f"the second verifier differs: {checked.stdout}{checked.stderr}")
