"""A file is stamped into a folder under a key, and tried again under a new name, then with a new capture."""

import os
from pathlib import Path

from rig import BUILD, Mine, ask, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    Path("alarm").write_text("ALARM")
    device = ("--device", mine.devices[0])
    stamp = (*device, "stamp", "alarm", "--retry-key", "alarm 1", "--out-dir", ".")
    first = ask(*stamp, "--at", ask(*device, "capture")["at"])["stamps"][0]["id"]
    Path("alarm.1").write_text("ALARM")
    renamed = run(BUILD / "bin/meshtime", *device, "stamp", "alarm.1", "--retry-key", "alarm 1", "--out-dir", ".")
    Path("alarm.record").unlink()
    again = run(BUILD / "bin/meshtime", *stamp, "--at", ask(*device, "capture")["at"])
    assert ask(*stamp)["stamps"][0]["id"] == first
    require(renamed.returncode == again.returncode == 0,
            f"the retry gets no record: {renamed.stderr.strip()} {again.stderr}")
