"""An archive meets a bad sector and is mended. The daily backup runs before anybody has restored from it.

Right: the backup has lost nothing, so it stays SOUND, and collecting it leaves the archive SOUND too.
With CONTROL=1 the restore comes before the backup.
"""

import shutil
import time
from pathlib import Path

from rig import SOURCE, ask, require, text
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, timeline, verdict


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "all", folder / "backup"
    text("collect", archive, *folder.glob("daemons/surface?/archive"))
    text("collect", backup, archive)
    assert ask("audit", backup)["sound"]
    whole = timeline(archive)[1]
    [segment] = archive.glob("segments/0*.db")
    bad_sector(segment, pages_of_rows(segment)[0])
    text("segments", "mend", archive)
    for target, source in [(backup, archive), (archive, backup), (backup, archive)][CONTROL:]:
        time.sleep(1.1)
        command("collect", target, source)
    for each in (backup, archive):
        assert timeline(each)[1] == whole
        said = verdict(command("audit", "--full", each))
        require(said.startswith("SOUND"), f"{each.name} has every record, and is {said}")
