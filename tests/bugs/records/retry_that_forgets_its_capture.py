"""An event is tried with its capture after a restart, and later without it. The retry's time is not the event's."""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, ask, require, rows, run


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    os.chdir(folder)
    Path("alarm").write_text("ALARM")
    stamp = ("--device", mine.devices[0], "stamp", "alarm", "--retry-key", "alarm 1", "--label", "alarm", "--out")
    at = ask("--device", mine.devices[0], "capture")["at"]
    later = mine.stamp(4, "later")[0].id
    mine.stop(0)
    mine.forget_readings()
    shutil.copytree(mine.devices[0], "backup", symlinks=True, ignore=shutil.ignore_patterns("socket", "page"))
    mine.cut([0], [3, 4, 5])
    mine.start(0)
    captured = ask(*stamp, "captured", "--at", at)["id"]
    mine.stop(0)
    shutil.rmtree(mine.devices[0])
    shutil.copytree("backup", mine.devices[0], symlinks=True)
    mine.heal()
    mine.cut([0], [1, 2])
    mine.start(0)
    mine.settle()
    retry = ask(*stamp, "retry")
    assert retry["id"] != captured and retry["time_ns"]
    mine.stop()

    run(BUILD / "bin/meshtime", "collect", "archive", *mine.devices, "--roster", mine.roster)
    order = run(BUILD / "bin/meshtime", "compare", later, retry["id"], "--archive", "archive").stdout
    require("cannot tell" in order, f"a retry dates its event: {order}")
    run(BUILD / "bin/meshtime", "bundle", "archive", "--out", "bundle")
    [row] = [row for row in rows(Path("bundle/timeline.csv")) if row["label"] == "alarm"]
    require(row["id"] == captured or row["in_doubt"] == "1", f"a retry stands for its event: {row}")
    checked = run("env", "-C", "bundle", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
    require("Timeline: 2 events" in checked.stdout, f"the second verifier disagrees: {checked.stdout}")
