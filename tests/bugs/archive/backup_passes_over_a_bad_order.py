"""Since the last backup of a large archive, one sector of a new segment's order of arrival has rotted.

Right: the daily `collect` takes the new records, whose rows are all sound, or exits 1.
With CONTROL=1 the archive does not count as large.
"""

import os
import shutil
from pathlib import Path

from rig import require, text
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, timeline, uploaded, verdict
from rig.surface import close_for_good, mirror_once, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine = one_gateway(folder)
    if not CONTROL:
        os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    work = folder / "work"
    archive, backup = work / "all", work / "backup"
    for day in range(2):
        for each in range(60):
            mine.stamp(each % 5, f"gas {day} {each}")
        uploaded(mine, f"day {day}")
        assert mirror_once(mine, archive)[0] == 0
        close_for_good(archive)
        if day == 0:
            text("collect", backup, archive)
    mine.stop()
    whole, segment = timeline(archive)[1], max(archive.glob("segments/0*.db"))
    sound = shutil.copytree(work, folder / "sound")
    for page in reversed(pages_of_rows(segment)):
        shutil.rmtree(work)
        shutil.copytree(sound, work)
        bad_sector(segment, page)
        done = command("collect", backup, archive)
        missing = whole - timeline(backup)[1]
        require(done.returncode == 1 or not missing,
                f"with page {page} bad, the backup lacks {len(missing)} of {len(whole)} stamps, and `collect` exits "
                f"{done.returncode}: {done.stdout}`audit` says {verdict(command('audit', backup))}")
