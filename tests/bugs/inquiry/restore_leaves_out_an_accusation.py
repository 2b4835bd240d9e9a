"""A device whose counter jumps is flagged, and then makes a false stamp behind a fall. By the time that is collected,
the accusations are retired, so the archive has repeated them in a later segment. That one meets a bad sector.

Right: after the manual's restore the stamp is in doubt, as it was before and is in the backup.
With CONTROL=1 nothing is retired.
"""

import shutil
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import confirmed, require, text
from rig.archives import bad_sector, pages_of_rows, verdict
from rig.hosts import CONTROL, command
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive, backup = folder / "archive", folder / "backup"
    text("collect", archive, *mine.devices[:SENSOR])
    text("seal", archive)
    text("collect", backup, archive)
    if not CONTROL:
        text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    text("seal", archive)
    text("collect", backup, archive)
    for each in (archive, backup):
        assert "flagged" in text("verify", stamp, "--archive", each, code=1)

    sound = shutil.copytree(archive, folder / "sound")
    segment = max(archive.glob("segments/0*.db"))
    for page in pages_of_rows(segment):
        shutil.rmtree(archive)
        shutil.copytree(sound, archive)
        bad_sector(segment, page)
        text("collect", archive, backup)
        done = command("verify", stamp, "--archive", archive)
        require(done.returncode == 1, f"after page {page} is restored, a stamp that is 10 s out "
                f"gets {done.stdout.splitlines()[:1]}. `audit`: {verdict(command('audit', '--full', archive))}")
