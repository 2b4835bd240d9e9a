"""A buried device's disk is not collected. A store from a trial mine, with the same number, does not stand for it."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, require, run


def case(folder: Path) -> None:
    trial = Mine(folder / "trial", 5)
    trial.start(4)
    trial.stamp(4, "test")
    trial.stop()
    mine, archive = Mine(folder / "real", 5, reach=4), folder / "archive"
    # The trial's unit 4 is now device 1. Its old store was moved aside, as the daemon would not start on it.
    aside = mine.devices[1] / "trial"
    aside.mkdir()
    for file in trial.devices[4].glob("store.db*"):
        shutil.copy(file, aside)
    mine.settle()
    mine.stamp(2, "shift begins")
    mine.stop(0, 1, 2, 3)
    mine.stamp(4, "roof fall")
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", archive, *mine.devices[:4])
    assert set(archived(archive)) == {"shift begins"}
    done = run(BUILD / "bin/meshtime", "--json", "timeline", archive, "--csv", folder / "rows.csv")
    audit = run(BUILD / "bin/meshtime", "audit", archive).stdout
    require("missing disk" in audit, f"nothing says that device 4's disk is missing: {done.stdout}\n{audit}")
