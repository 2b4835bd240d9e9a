"""A sector of an archive's file `sources` reads as zeros, and the daily backup runs. The manual's restore follows.

Right: that mends the archive, and the next backup exits 0.
With CONTROL=1 nothing is damaged.
"""

import shutil
import time
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import CONTROL, command, own_cache


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "daemons/archive", folder / "backup"
    text("collect", backup, archive)
    if not CONTROL:
        with (archive / "sources").open("r+b") as file:
            file.write(bytes(512))
    command("collect", backup, archive)
    time.sleep(1.1)
    restore = command("collect", archive, backup)
    for each in (archive, backup):
        text("segments", "mend", each)
    time.sleep(1.1)
    daily = command("collect", backup, archive)
    require(restore.returncode == daily.returncode == 0,
            f"the restore exits {restore.returncode}: {restore.stderr}"
            f"Each later backup exits {daily.returncode}: {daily.stderr}")
