"""A file is stamped by `--out` under a key. A batch under that key gives its stamp to no other file."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, ask, must, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    os.chdir(folder)
    Path("records").mkdir()
    for name in ("north", "south"):
        Path(name).write_text("ALARM")
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "upload")
    south = ask(*stamp, "south", "--out", "record")["id"]
    batch = (BUILD / "bin/meshtime", "--json", *stamp, "--out-dir", "records")
    unsure = run(*batch, "north", "south")
    north = json.loads(unsure.stdout)["stamps"][0]
    require(north.get("id") != south, "a file gets its twin's stamp")
    require(unsure.returncode == 1 and south in north["error"], f"it does not say that it cannot tell: {north}")
    ask("--device", mine.devices[0], "get", south, "--out", "records/south.record")
    ids = [each["id"] for each in json.loads(must(*batch, "north", "south"))["stamps"]]
    require(ids[0] != south and ids[1] == south, "its advice does not settle the doubt")
