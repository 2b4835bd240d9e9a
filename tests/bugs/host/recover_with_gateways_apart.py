"""Two gateways have no cable. `recover` names that as a cause of silence, and its advice lets it sign."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 2, gateways=[0, 1])
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive)}
    mine.start()
    spare = shutil.move(mine.authority / "spare.key", folder)
    (mine.authority / "authority.key").unlink()
    recover = (BUILD / "bin/meshtime", "--device", mine.devices[0], "roster", "recover", "--mine", mine.authority,
               "--spare", spare)
    refused = run(*recover, "--timeout-s", 1)
    require(refused.returncode == 1 and "cable" in refused.stderr, f"it does not name the cause: {refused}")
    until(lambda: any(each["name"] == "post-1" and each["roster_version"] == 1
                      for each in status(mine.devices[1], "mine")["devices"]), "the other gateway's word")
    done = run(*recover, "--except", "post-1")
    require(done.returncode == 0, f"its advice does not help: {done}")
