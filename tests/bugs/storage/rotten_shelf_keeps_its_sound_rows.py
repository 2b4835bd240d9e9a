"""A sector of a file on the shelf has rotted.

Right: `segments attach` saves the rest and exits 1. A sound copy from another shelf then makes the archive whole.
"""

import shutil
from pathlib import Path

from rig import SOURCE, confirmed, require, text
from rig.archives import bad_sector, command, own_cache, pages_of_rows, timeline


def case(folder: Path) -> None:
    own_cache(folder)
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    sound, archive, shelf, second = (folder / name for name in ("sound", "all", "shelf", "second"))
    text("collect", sound, folder / "daemons/archive")
    everything = timeline(sound)[1]
    text("segments", "retire", sound, confirmed(second), "--keep-days", 0)
    saved = []
    for page in pages_of_rows(min(second.glob("0*.db")))[::3]:
        for copy, original in ((archive, sound), (shelf, second)):
            shutil.rmtree(copy, ignore_errors=True)
            shutil.copytree(original, copy)
        bad_sector(min(shelf.glob("0*.db")), page)
        done = command("segments", "attach", archive, shelf)
        saved.append(len(timeline(archive)[1]))
        require(done.returncode == 1 and saved[-1], f"exit {done.returncode}, {saved[-1]} stamps: {done.stderr}")
        text("segments", "attach", archive, second)
        require(timeline(archive)[1] == everything, "a sound copy does not bring back the rest")
    assert min(saved) < len(everything)
