"""Only devices beyond a cut hold an update. On a gateway that knows that, a restored authority forks nothing."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0, 3])
    backup = shutil.copytree(mine.authority, folder / "backup")
    text("roster", "place", "--mine", mine.authority, "post-3", "face")
    mine.install(2, 3)
    mine.cut([0, 1], [2, 3])
    mine.start()
    until(lambda: sum(each["roster_version"] == 2 for each in status(mine.devices[0], "mine")["devices"]) == 2,
          "the cable")
    roster = ("--device", mine.devices[0], "roster")
    for words in (("place", "post-1", "ramp"), ("new-era", "--alive=post-0")):
        refused = run(BUILD / "bin/meshtime", *roster, *words, "--mine", backup)
        require(refused.returncode == 1 and "post-3" in refused.stderr, f"it signs a second history: {refused}")
    revoked = run(BUILD / "bin/meshtime", *roster, "revoke", "post-2", "post-3", "--alive=post-0",
                  "--mine", shutil.copytree(backup, folder / "other"))
    require(revoked.returncode == 0, f"devices hold up their own revocation: {revoked}")
    shutil.copy(mine.devices[3] / "roster", backup / "roster")
    cured = run(BUILD / "bin/meshtime", *roster, "place", "post-1", "ramp", "--mine", backup)
    require(cured.returncode == 0, f"its advice does not help: {cured}")
