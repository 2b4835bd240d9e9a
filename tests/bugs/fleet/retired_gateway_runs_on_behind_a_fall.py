"""A gateway behind a fall is retired, and runs on. Its archive is backed up, and it then takes one more stamp.

Right: with only that backup, the audit says INCOMPLETE, until its own folder is read or is declared lost.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, ask, require, text, until
from rig.archives import noted_s
from rig.fleet import cut_cable

ENDED = 6


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 7, gateways=[0, ENDED], voters=range(4)), folder / "all"
    mine.settle()
    mine.cut(range(4), range(4, 7))
    cut_cable()
    text("roster", "retire", f"post-{ENDED}", "--for-good", "--mine", mine.authority)
    left_s = time.time()
    until(lambda: noted_s(mine.archives[ENDED]) > left_s + 1, "its note")
    text("collect", archive, mine.archives[ENDED])
    mine.stamp(5, "roof cracks")
    until(lambda: "roof cracks" in archived(mine.archives[ENDED]), "its archive")
    time.sleep(35)  # A running gateway's note may be that old.
    mine.stamp(1, "shot")
    shot_s = time.time()
    until(lambda: "shot" in archived(mine.archives[0]) and noted_s(mine.archives[0]) > shot_s, "the upload")
    mine.stop()
    text("collect", archive, mine.archives[0])
    assert "ends before the rest" in text("audit", archive)
    require(ask("audit", archive, "--roster", mine.roster)["missing_gateways"] > 0,
            "the audit counts a gateway as read, though it took a stamp after that copy")
    shutil.copytree(archive, written_off := folder / "written off")
    text("segments", "lost", written_off, "post-0", "--roster", mine.roster, code=2)
    text("segments", "lost", written_off, f"post-{ENDED}", "--roster", mine.roster)
    require(ask("audit", written_off)["missing_gateways"] == 0, "it is awaited though it is declared lost")
    time.sleep(max(0.0, noted_s(mine.archives[ENDED]) + 32 - time.time()))
    text("collect", archive, mine.archives[ENDED])
    require(ask("audit", archive, "--roster", mine.roster)["missing_gateways"] == 0,
            "it is awaited though its own folder was read after it stopped")
