"""An archive has one of two gateways. A `timeline` is running when `collect` adds the other, which alone has a gas
alarm.

The timeline must list the alarm, or say that it lacks that gateway. With CONTROL=1 `collect` waits for it.
"""

import shutil
import subprocess
import time
from pathlib import Path

from rig import Mine, archived, must, require, rows, status, text, until
from rig.archives import COMMAND, CONTROL, own_cache

TRIES = 5


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 8, gateways=[0, 7], disks_mb=dict.fromkeys(range(8), 200))
    for number, kept in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(kept)}
    near, far = mine.archives.values()
    mine.settle()
    mine.cut(range(4), range(4, 8))
    for batch in range(600):
        mine.stamp(batch % 3, *(f"reading {batch} {each}" for each in range(32)))
    mine.stamp(6, "gas alarm")
    until(lambda: "gas alarm" in archived(far)
          and all(status(each)["backlog"] == 0 for each in mine.devices), "uploads")
    mine.stop()
    first, archive, table = folder / "first", folder / "all", folder / "events.csv"
    text("collect", first, near)
    assert "was not read" in text("timeline", first, "--csv", table)

    wrong = 0
    for _ in range(TRIES):
        shutil.rmtree(archive, ignore_errors=True)
        must("cp", "-a", first, archive)
        asked = subprocess.Popen([COMMAND, "timeline", archive, "--csv", table, "--jobs", "1"],
                                 stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        asked.wait() if CONTROL else time.sleep(0.1)
        text("collect", archive, far)
        warned = "gateway" in asked.communicate()[1] or asked.returncode != 0
        wrong += not warned and all(row["label"] != "gas alarm" for row in rows(table))
    require(not wrong, f"{wrong} of {TRIES} timelines lack the alarm, exit 0, and name no missing gateway")
