"""An update reaches only devices that have just been cut off, and the authority is lost. `recover` forks nothing."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, require, run, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.start()
    until(lambda: all(each["roster_version"] for each in status(mine.devices[0], "mine")["devices"]), "all to report")
    mine.cut([0, 1, 2], [3, 4])
    text("roster", "place", "--mine", mine.authority, "post-3", "face")
    mine.install(3)
    spare = shutil.move(mine.authority / "spare.key", folder)
    (mine.authority / "authority.key").unlink()
    shutil.copy(mine.devices[0] / "roster", mine.roster)

    def recover(device: int, *words: object) -> tuple[int, str]:
        done = run(BUILD / "bin/meshtime", "--device", mine.devices[device], "roster", "recover",
                   "--mine", mine.authority, "--spare", spare, *words)
        return done.returncode, done.stderr

    code, said = recover(0, "--timeout-s", 3)
    require(code == 1 and "post-3" in said, f"it signs on reports from before the update: {said}")
    code, said = recover(1)
    require(code == 1 and "post-0" in said, f"it signs where it cannot check, though a gateway can: {said}")
    mine.stop(4)
    mine.heal()
    until(lambda: status(mine.devices[0])["roster_version"] == 2, "the update to spread")
    require(recover(0)[0] == 1, "it signs after an old roster")
    shutil.copy(mine.devices[3] / "roster", mine.roster)
    code, said = recover(0, "--except", "post-4")
    require(code == 0, f"a dead device keeps the authority from being recovered: {said}")
    mine.install(0)
    mine.start(4)
    until(lambda: all(status(each)["roster_version"] == 3 for each in mine.devices), "one history")
