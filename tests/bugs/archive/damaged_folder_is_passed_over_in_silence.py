"""A gateway's disk is dug out, and mounted whole. One bad sector has hit the listing of its archive's folder.

Right: `collect` names the folder that it could not read, and exits 1.
With CONTROL=1, the disk is sound, and the archive is read.
"""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, must, require, run, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0])
    mine.settings[0]["gateway"] = {}
    mine.settle()
    mine.stamp(4, "roof cracks")
    until(lambda: "roof cracks" in archived(mine.devices[0] / "archive"), "the archive")
    mine.stop()
    tree, image, disk = folder / "tree", folder / "image", folder / "disk"
    shutil.copytree(mine.devices[0], tree / "var/lib/meshtime", ignore=shutil.ignore_patterns("socket", "page"))
    must("mkfs.ext4", "-b", 4096, "-d", tree, image, "32M")
    if os.environ.get("CONTROL") != "1":
        with image.open("r+b") as file:
            file.seek(4096 * int(must("debugfs", "-R", "blocks /var/lib/meshtime/archive", image)))
            file.write(bytes(4096))
    disk.mkdir()
    must("mount", "-o", "loop,ro,errors=continue", image, disk)
    done = run(BUILD / "bin/meshtime", "collect", folder / "all", disk)
    require(done.returncode == 1 or "2 of 2 read in full" in done.stdout,
            f"collect left out the archive, and exits {done.returncode}: {done.stderr}{done.stdout.splitlines()[0]}")
