"""A folder is put back from a backup behind a cut. Retries are logged, and each event keeps its first time."""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, ask, require, rows, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    os.chdir(folder)
    Path("alarm").write_text("ALARM")
    mine.stop(0)
    shutil.copytree(mine.devices[0], "backup", symlinks=True, ignore=shutil.ignore_patterns("socket", "page"))
    device = ("--device", mine.devices[0])
    stamp = (*device, "stamp", "alarm", "--retry-key", "alarm 1", "--label", "alarm", "--out")

    def restore() -> None:
        mine.stop(0)
        mine.forget_readings()
        shutil.rmtree(mine.devices[0])
        shutil.copytree("backup", mine.devices[0], symlinks=True)

    mine.start(0)
    mine.settle()
    mine.cut([0], [3, 4, 5])
    at = ask(*device, "capture")["at"]
    first = ask(*stamp, "first", "--at", at)
    other = mine.stamp(4, "other")[0].id
    restore()
    mine.cut([0], [1, 2])
    mine.start(0)
    again = run(BUILD / "bin/meshtime", *stamp, "timeless", "--at", at)
    require(again.returncode == 0, f"an event that is in a log is refused: {again.stderr}")
    timeless = ask(*stamp, "timeless", "--at", at)
    require(timeless["id"] != first["id"] and timeless["time_ns"] is None, f"an old capture gets a time: {timeless}")
    text("verify", "timeless", "--roster", mine.roster)
    text("collect", "archive", mine.devices[0], "--key", mine.collector, "--roster", mine.roster)
    restore()
    mine.heal()
    mine.cut([0], [1, 2])
    mine.start(0)
    mine.settle()
    late = ask(*stamp, "late")["id"]
    assert late not in (first["id"], timeless["id"])
    mine.stop()

    run(BUILD / "bin/meshtime", "collect", "archive", *mine.devices, "--roster", mine.roster)
    for command in (("reconcile",), ("timeline", "--csv", "all.csv"), ("bundle", "--out", "bundle")):
        run(BUILD / "bin/meshtime", command[0], "archive", *command[1:])
    for table in ("all.csv", "bundle/timeline.csv"):
        found = [(row["id"], set(row["other_tries"].split())) for row in rows(Path(table)) if row["label"] == "alarm"]
        require(found == [(first["id"], {late, timeless["id"]})], f"{table} has these rows for one event: {found}")
    checked = run("env", "-C", "bundle", "/usr/bin/python3", "-B", "-m", "verifier.bundle", ".")
    require("Timeline: 2 events" in checked.stdout, f"the second verifier disagrees: {checked.stdout}")
    order = run(BUILD / "bin/meshtime", "compare", other, late, "--archive", "archive").stdout
    require(first["id"] in order and "came before the second" not in order, f"a retry dates its event: {order}")
