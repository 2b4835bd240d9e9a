"""The power fails as a gateway's archive of 0.4 begins to be migrated. The migration is then run to its end.

Right: `collect` of that gateway's folder exits 0. With CONTROL=1 the power fails just before the migration.
"""

import shutil
import subprocess
from pathlib import Path

from rig import SOURCE, require, run, text, until
from rig.volatile_disks import COMMAND, CONTROL, Disk, power_off


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.4.tar.xz", folder / "sample")
    gateway = folder / "sample/daemons/device0"
    archive = shutil.move(folder / "sample/daemons/surface0/archive", gateway)
    disk = Disk(gateway)
    if not CONTROL:
        disk.hold("segments.*:*", skip=1)
        first = subprocess.Popen([COMMAND, "segments", "mend", archive])
        until(disk.hits, "the migration")
        power_off([disk], [first])
    disk.power_on()
    assert CONTROL or list(Path(archive).glob("segments.*/*")), "the cut has left no draft"

    text("segments", "mend", archive)
    text("audit", archive)
    said = run(COMMAND, "collect", folder / "inquiry", gateway)
    require(said.returncode == 0, f"`collect` exits {said.returncode}: {said.stderr}")
