"""The disks are collected on two days. The first day's file is lost after it was backed up. The second day's backup
runs, and the archive is restored from it, so that both have every item.

Right (docs/archive.md, Backup): collecting a backup mends an archive, so its timeline is as it was.
With CONTROL=1 the file is lost after the second backup.
"""

import shutil
import signal
from pathlib import Path

from rig import Mine, require, text
from rig.archives import CONTROL, command, own_cache, verdict
from rig.inquiry import timeline
from rig.surface import close_for_good, events


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = Mine(folder, 4), folder / "archive", folder / "backup"
    for day in ("monday", "tuesday"):
        mine.settle()
        mine.stamp(1, f"gas on {day}")
        mine.stamp(2, f"blast on {day}")
        mine.stop(how=signal.SIGTERM)
        text("collect", archive, *mine.devices)
        if day == "monday":
            close_for_good(archive)
        if day == "monday" or CONTROL:
            text("collect", backup, archive)
    sound = timeline(archive)[0]
    assert len(sound) == 4 and all(row["in_doubt"] == "0" for row in sound), sound
    min(archive.glob("segments/0*.db")).unlink()
    at_once = shutil.copytree(archive, folder / "archive that is restored before the next backup")
    text("collect", at_once, backup)
    command("collect", backup, archive)
    for _ in range(2):
        text("collect", archive, backup)
        text("collect", backup, archive)
    for each in (archive, backup, at_once):
        rows = timeline(each)[0]
        assert [row["id"] for row in rows] == [row["id"] for row in sound], rows
        doubted = [row["caution"] for row in rows if row["in_doubt"] == "1"]
        require(not doubted, f"the {each.name} has every stamp, and doubts {len(doubted)} of 4: {doubted[:1]}. "
                             f"`events` exits {events(each)[0]}, and the audit says {verdict(command('audit', each))}")
