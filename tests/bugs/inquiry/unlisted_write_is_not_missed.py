"""An archive is destroyed, with the lists of what it had. An older backup of it leaves its stamp in an open tail."""

import shutil
from pathlib import Path

from _tails import is_named
from _tunnel import collected
from rig import BUILD, archived, require, run, text
from segments import cut_short


def case(folder: Path) -> None:
    whole, stamps = collected(folder, 80, '{at_s = 70, do = "burst", devices = [9], stamps_each = 1}')
    (early := folder / "early").mkdir()
    backup, _ = collected(early, 65, "")
    broken, archive = Path(shutil.copytree(whole, folder / "broken")), folder / "inquiry"
    assert archived(broken) and not archived(backup)
    cut_short(broken)
    for listed in broken.glob("segments/*.list"):
        listed.unlink()
    text("collect", archive, broken, code=1)
    run(BUILD / "bin/meshtime", "collect", archive, backup)
    require(is_named(archive, stamps[0]["id"]), "a stamp is absent, and in no gap or tail")
