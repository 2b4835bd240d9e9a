"""A segment's file is lost, and the backup is collected back. Right: `events` gives them all, and exits 0."""

import shutil
from pathlib import Path

from rig import SOURCE, require, text
from rig.surface import events, ids_in


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "daemons/archive", folder / "backup"
    text("collect", backup, archive)
    [file] = archive.glob("segments/0*.db")
    file.unlink()
    text("collect", archive, backup)
    assert ids_in(archive) == ids_in(backup)
    code, _, warning = events(archive)
    require(code == 0, f"it gives every event, but exits {code}: {warning}")
