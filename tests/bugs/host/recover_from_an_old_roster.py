"""Only devices beyond a cut hold an update. On a gateway that hears of them by cable, `recover` forks nothing."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0, 3])
    text("roster", "place", "--mine", mine.authority, "post-3", "face")
    mine.install(2, 3)
    mine.cut([0, 1], [2, 3])
    mine.start()
    until(lambda: any(each["roster_version"] == 2 for each in status(mine.devices[0], "mine")["devices"]), "the cable")
    spare = shutil.move(mine.authority / "spare.key", folder)
    shutil.rmtree(mine.authority)
    mine.authority.mkdir()
    recover = ("--device", mine.devices[0], "roster", "recover", "--mine", mine.authority, "--spare", spare)
    shutil.copy(mine.devices[0] / "roster", mine.roster)
    for aside in (False, True):
        if aside:
            (mine.devices[0] / "roster").rename(mine.devices[0] / "roster.damaged")  # As on a full disk.
        refused = run(BUILD / "bin/meshtime", *recover)
        require(refused.returncode == 1 and "post-3" in refused.stderr, f"it signs a second history: {refused}")
    shutil.copy(mine.devices[3] / "roster", mine.roster)
    text(*recover)
