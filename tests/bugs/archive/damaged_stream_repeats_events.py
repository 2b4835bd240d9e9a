"""Records arrive again while their segment is retired. It is attached, and meets a bad sector.

Right: `events` gives each once. If it does not, it must at least say so.
"""

import shutil
from pathlib import Path

from rig import SOURCE, confirmed, require, text
from rig.archives import bad_sector, own_cache, pages_of_rows
from rig.surface import events


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, shelf = folder / "all", folder / "shelf"
    text("collect", archive, folder / "daemons/archive")
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    text("collect", archive, folder / "daemons/archive")
    text("segments", "attach", archive, shelf)
    segment, repeats = min(archive.glob("segments/0*.db")), 0
    sound = segment.read_bytes()
    for page in pages_of_rows(segment):
        segment.write_bytes(sound)
        bad_sector(segment, page)
        _, lines, warning = events(archive)
        repeats += (twice := len(lines) - len({each["id"] for each in lines}))
        require(not twice or "damaged" in warning, f"it is silent about the damage: {warning}")
    require(not repeats, "some events come twice")
