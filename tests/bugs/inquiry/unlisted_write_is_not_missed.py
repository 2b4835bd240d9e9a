"""A `collect` of version 0.3 adds to a volume that this version has listed, and is killed. The volume is destroyed.

It had changed nothing but the volume's file. An older backup of the archive leaves its stamp in an open tail.
"""

import shutil
from pathlib import Path

from _tails import is_named
from _tunnel import collected
from rig import BUILD, archived, require, run, text


def case(folder: Path) -> None:
    whole, stamps = collected(folder, 80, '{at_s = 70, do = "burst", devices = [9], stamps_each = 1}')
    (early := folder / "early").mkdir()
    backup, _ = collected(early, 65, "")
    broken, archive, volume = folder / "broken", folder / "inquiry", Path("logs", stamps[0]["id"].split("-")[0])
    shutil.copytree(backup, broken)
    shutil.copy(whole / volume / "store.db", broken / volume)
    assert archived(broken) and not archived(backup)
    (broken / volume / "store.db").write_bytes(b"")
    text("collect", archive, broken, code=1)
    run(BUILD / "bin/meshtime", "collect", archive, backup)
    require(is_named(archive, stamps[0]["id"]), "a stamp is absent, and in no gap or tail")
