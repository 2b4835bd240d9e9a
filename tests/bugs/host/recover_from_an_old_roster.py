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
    until(lambda: [each["roster_version"] for each in status(mine.devices[0], "mine")["devices"]].count(2) == 2,
          "the cable")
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
    mine.stop(3)
    refused = run(BUILD / "bin/meshtime", "--device", mine.devices[3], *recover[2:])
    require(refused.returncode == 1, f"it signs beside a stopped device that has a newer roster: {refused}")
    mine.devices[0].chmod(0)
    refused = run("setpriv", "--bounding-set=-dac_override,-dac_read_search", BUILD / "bin/meshtime", *recover)
    require(refused.returncode == 2 and "sudo" in refused.stderr, f"it takes a closed folder for no device: {refused}")
    mine.devices[0].chmod(0o750)
    shutil.copy(mine.devices[3] / "roster", mine.roster)
    text(*recover)

    backup = shutil.copytree(mine.authority, folder / "backup")
    text("roster", "place", "--mine", mine.authority, "post-1", "ramp")
    mine.install(2)
    for words in (("place", "post-1", "face"), ("gateway", "post-1"), ("calendar", "saved")):
        refused = run(BUILD / "bin/meshtime", "--device", mine.devices[2], "roster", *words, "--mine", backup)
        require(refused.returncode == 1, f"a restored authority signs a second history: {refused}")
