"""A file is stamped into a folder under a key, renamed, and tried again. It gets its first stamp."""

import os
from pathlib import Path

from rig import Mine, ask, require


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    os.chdir(folder)
    Path("records").mkdir()
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "upload", "--out-dir", "records")
    Path("alarm").write_text("ALARM")
    first = ask(*stamp, "alarm")["stamps"][0]["id"]
    Path("alarm").rename("alarm.1")
    require(ask(*stamp, "alarm.1")["stamps"][0]["id"] == first, "the event is stamped twice")
