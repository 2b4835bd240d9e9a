"""An archive's disk holds a few days, so each day it is backed up and then retired to a shelf, as the manual says.
Today's segment gets a bad sector, and the operator collects the backup to mend it.

Right: that mends it. With CONTROL=1 the disk could hold all days.
"""

from pathlib import Path

from rig import Mine, archived, confirmed, must, require, text
from rig.archives import CONTROL, bad_sector, command, pages_of_rows, uploaded

DAYS = 12


def case(folder: Path) -> None:
    mine, disk, backup = Mine(folder, 4, gateways=[0]), folder / "disk", folder / "backup"
    archive = disk / "archive"
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 3}m", "tmpfs", disk)
    mine.settings[0]["gateway"]["listen"] = "127.0.2.1"
    mine.settle()
    mirror = ("mirror", archive, "--key", mine.collector, "--roster", mine.roster, "--gateway", "127.0.2.1")
    for day in range(DAYS):
        if day > 0:
            text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
        for each in range(400):
            mine.stamp(each % 4, f"day {day}, reading {each}")
        uploaded(mine, f"the end of day {day}")
        text(*mirror)
        text("segments", "mend", archive)
        text("collect", backup, archive)
    today = max(archive.glob("segments/*.db"), key=lambda each: each.stat().st_size)
    bad_sector(today, pages_of_rows(today)[-3])
    text("audit", "--full", archive, code=1)

    mended = [command("collect", archive, backup) for _ in range(2)]
    lost = {f"day {DAYS - 1}, reading {each}" for each in range(400)} - set(archived(archive))
    require(mended[-1].returncode == 0 and not lost,
            f"after two tries, {len(lost)} of today's stamps are not back: {mended[-1].stderr}")
