"""A gateway is retired, revoked or given another role. An archive that lacks what it took is not SOUND."""

import json
import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, text, until


def case(folder: Path) -> None:
    os.chdir(folder)
    mine = Mine(folder, 8, reach=7, gateways=[0, 7], voters=range(7))
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive)}
    mine.cut(range(4), range(4, 8))
    mine.start()
    mine.stamp(1, "near")
    mine.stamp(5, "far")
    until(lambda: "far" in archived(mine.archives[7]) and "near" in archived(mine.archives[0]), "both archives")
    mine.stop()

    def missing(name: str, gateway: int) -> object:
        text("collect", name, mine.archives[gateway], "--roster", f"{name}.mine/roster")
        return json.loads(run(BUILD / "bin/meshtime", "audit", name, "--json").stdout)["missing_gateways"]

    for name, *more in (("retire", "--for-good"), ("revoke",), ("gateway", "--off")):
        shutil.copytree(mine.authority, f"{name}.mine")
        text("roster", name, "post-7", *more, "--mine", f"{name}.mine")
        require(missing(name, 0) == 1, f"after `roster {name}`, its archive is not missed")
        require(missing(name, 7) == 0, f"after `roster {name}`, its archive is missed though it was read")
