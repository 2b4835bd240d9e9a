"""Where a folder is kept is told rightly of a subvolume, of a link in /etc/fstab, and of a path with a space.

Right: none of these can be confirmed or retired to. Nor can any while /etc/fstab cannot be read.
"""

import os
from pathlib import Path

from _disks import a_day, surface
from rig import confirmed, must, require, run, text
from rig.archives import COMMAND, command, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine, archive, root, table = surface(folder), folder / "all", folder / "root", folder / "fstab"
    mine.settle()
    a_day(mine, "monday", 3)
    mine.stop()
    text("collect", archive, mine.archives[0])
    real_disk(root, "btrfs")
    must("btrfs", "subvolume", "create", root / "srv")
    (root / "old disk").mkdir()
    (folder / "link").symlink_to(root / "old disk")
    shelves = [confirmed(root / each / "shelf") for each in ("srv", "old disk")]
    table.write_text("".join(f"LABEL=away {each} ext4 nofail 0 2\n" for each in (root / "srv", folder / "link")))
    must("mount", "--bind", table, "/etc/fstab")
    for shelf in shelves:
        for words in (("retire", archive, shelf, "--keep-days", 0), ("confirm", shelf)):
            done = command("segments", *words)
            require(done.returncode == 2 and "is not mounted" in done.stderr, f"{words}: {done.stdout}{done.stderr}")

    table.write_text("")
    retire = (COMMAND, "segments", "retire", archive, shelves[0], "--keep-days", 0)
    for fault in (("-P", "/etc/fstab", "-e", "inject=openat:error=EIO"), ("-e", "inject=statfs:error=EIO")):
        done = run("strace", "-fo", "/dev/null", *fault, *retire)
        is_unsure = "not known where" in done.stderr or "not known whether" in done.stderr
        require(is_unsure and "retired" not in states(archive), f"{fault}: {done.stderr}")
    require(run(*retire).returncode == 0, "a sound shelf is refused")

    memory, disk, point = folder / "memory", folder / "disk", folder / "overlay"
    must("mkdir", memory, disk, point, folder / "lower")
    must("mount", "-t", "tmpfs", "tmpfs", memory)
    must("mkfs.ext4", "-q", memory / "image", "32M")
    must("mount", "-o", "loop", memory / "image", disk)
    must("mkdir", disk / "upper layer", disk / "work")
    must("mount", "-t", "overlay", "-o", f"lowerdir={folder}/lower,upperdir={disk}/upper layer,workdir={disk}/work",
         "overlay", point)
    os.environ["MESHTIME_TRIAL"] = "0"
    require("in memory" in command("collect", point / "all", archive).stderr, "an archive is begun in memory")
