"""One side of a fork began its era an hour ahead. A merge does not strand it unasked, and its voters heal the mine."""

import shutil
from datetime import datetime, timedelta, timezone
from pathlib import Path

from rig import BUILD, Mine, eventually, require, run, text, until

AHEAD = range(3, 7)


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, voters=range(3))
    copy = shutil.copytree(mine.authority, folder / "copy")
    voters = [f"--alive=post-{number}" for number in AHEAD]
    late = (datetime.now(timezone.utc) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
    text("roster", "place", "--mine", mine.authority, "post-1", "face")
    text("roster", "new-era", "--mine", copy, "--date", late, *voters)
    mine.install(0)
    for number in AHEAD:
        text("roster", "install", copy / "roster", "--era-ahead", "--device", mine.devices[number])
    mine.cut(range(3), AHEAD)
    mine.start()
    until(lambda: mine.synchronized(*AHEAD), "the time that is ahead")
    mine.heal()
    merge = (BUILD / "bin/meshtime", "--device", mine.devices[0], "roster", "merge", "--mine", mine.authority)
    refused = run(*merge)
    require(refused.returncode == 1 and "min ahead" in refused.stderr, f"it chooses a time unasked: {refused}")
    text(*merge[1:], *voters)
    eventually(240, lambda: {mine.client(each).now().era for each in mine.running} == {2} and mine.synchronized(),
               "the mine has no one time")
