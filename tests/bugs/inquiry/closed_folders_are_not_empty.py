"""A folder that cannot be read is never taken for an empty one, and root's seal is open to the archive's owner."""

import os
import shutil
import subprocess
from pathlib import Path

from _tunnel import collected
from rig import BUILD, must, require, run, text

USER = 65534


def case(folder: Path) -> None:
    archive, _ = collected(folder, 80, '{at_s = 70, do = "burst", stamps_each = 1}')
    program, disks = shutil.copy(BUILD / "bin/meshtime", folder), folder / "mine/devices"
    must("chown", "-R", f"{USER}:{USER}", folder)

    def as_user(*words: object) -> "subprocess.CompletedProcess[str]":
        return run("setpriv", "--reuid", USER, "--regid", USER, "--clear-groups", "--reset-env", program, *words)

    os.umask(0o077)
    text("seal", archive)
    (copy := folder / "copy").mkdir()
    os.chown(copy, USER, USER)
    text("collect", copy, archive)
    require(not (closed := must("find", archive, copy, "!", "-uid", USER)), f"these are root's: {closed}")
    require(as_user("audit", archive).returncode == 0, "its owner cannot audit it")
    os.chown(archive / "seals", 0, 0)
    for words in (("audit", archive), ("collect", folder / "new", archive)):
        require("seals: Permission denied" in as_user(*words).stderr, f"{words[0]} takes closed seals for none")

    (found := disks / "lost+found").mkdir()
    made = found.stat()
    (disks / "3/store.db").rename(found / "#12")
    shutil.rmtree(disks / "3")
    os.utime(found, ns=(made.st_atime_ns, made.st_mtime_ns))  # As e2fsck leaves it.
    done = as_user("collect", folder / "second", disks, "--roster", archive / "roster")
    require(done.returncode == 1 and "lost+found: it cannot be read" in done.stderr, "a disk is skipped in silence")
