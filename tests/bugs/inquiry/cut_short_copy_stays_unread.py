"""A copy of a disk is cut short, and so is one of an archive of version 0.3. Whole copies of both clear the faults."""

import os
import shutil
from pathlib import Path

from _tunnel import collected
from rig import BUILD, require, run, text


def case(folder: Path) -> None:
    archive, _ = collected(folder, 80, '{at_s = 70, do = "burst", stamps_each = 2}')
    shutil.unpack_archive(Path(__file__).with_name("_small-step-of-0.3.tar.xz"), folder)
    stuck = []
    for into, whole, store in ((archive, folder / "mine/devices/3", "store.db"),
                               (folder / "new", folder / "old", "logs/9/store.db")):
        copy = shutil.copytree(whole, folder / f"copy of {whole.name}")
        os.truncate(copy / store, 5000)
        text("collect", into, copy, code=1)
        text("collect", into, shutil.copytree(whole, copy, dirs_exist_ok=True))
        stuck += [whole.name] * ("unread" in run(BUILD / "bin/meshtime", "audit", into).stdout)
    require(not stuck, f"a whole copy does not clear the fault of {stuck}")
