"""A device stamps and is destroyed. Its holders take another history of the roster, and still give up that stamp."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, status, text, until


def case(folder: Path) -> None:
    mine, backup = Mine(folder, 6, reach=5), folder / "backup"
    mine.settle()
    shutil.copytree(mine.authority, backup)
    (stamp,) = mine.stamp(5, "roof fall")
    assert stamp.copies >= 3
    mine.stop(5)
    text("roster", "place", "--mine", mine.authority, "post-5", "east")
    text("roster", "place", "--mine", backup, "post-1", "west")
    text("roster", "install", backup / "roster", "--device", mine.devices[0])
    until(lambda: all(status(device)["roster_version"] == 2 for device in mine.devices[:5]), "the other update")
    mine.stop()
    done = run(BUILD / "bin/meshtime", "collect", folder / "archive", *mine.devices[:5], "--roster", mine.roster)
    require("roof fall" in archived(folder / "archive"), f"the stamp is stranded: {done.stdout}{done.stderr}")
    require(done.returncode == 1 and "another history" in done.stderr, f"the other history is not named: {done.stderr}")
    audit = run(BUILD / "bin/meshtime", "audit", folder / "archive").stdout
    require("was not read in full: its roster is of another history" in audit, f"the archive forgets it: {audit}")
