"""A copy of an archive was cut short in its list of sources, and collected. A whole copy clears the fault."""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine, surface, copy, archive = Mine(folder, 5, reach=4), folder / "surface", folder / "copy", folder / "archive"
    mine.settle()
    mine.stamp(3, "roof fall")
    mine.stop()
    text("collect", surface, *mine.devices)
    shutil.copytree(surface, copy)
    os.truncate(copy / "sources", (copy / "sources").stat().st_size - 40)
    run(BUILD / "bin/meshtime", "collect", archive, copy)
    shutil.copytree(surface, copy, dirs_exist_ok=True)
    text("collect", archive, copy, *mine.devices)
    done = run(BUILD / "bin/meshtime", "audit", archive)
    require(done.returncode == 0, f"everything was read whole, and audit says {done.stdout}")
