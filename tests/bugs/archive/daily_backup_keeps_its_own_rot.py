"""A sector of a large archive's backup rots. Right: the daily `collect` mends that, or exits 1."""

import os
import shutil
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import bad_sector, command, own_cache, pages_of_rows
from rig.surface import events


def case(folder: Path) -> None:
    own_cache(folder)
    os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "all", folder / "backup"
    text("collect", archive, folder / "daemons/archive")
    text("collect", backup, archive)
    sound, segment = shutil.copytree(backup, folder / "sound"), min(backup.glob("segments/0*.db"))
    for page in pages_of_rows(segment):
        shutil.rmtree(backup)
        shutil.copytree(sound, backup)
        bad_sector(segment, page)
        require(command("collect", backup, archive).returncode or len(events(backup)[1]) == len(events(archive)[1]),
                "the backup lacks stamps, and `collect` exits 0")
