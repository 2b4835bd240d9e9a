"""A file is stamped by `--out` under a key. A batch under that key gives its stamp to no other file."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, ask, must, require


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    os.chdir(folder)
    Path("records").mkdir()
    for name in ("north", "south"):
        Path(name).write_text("ALARM")
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "upload")
    south = ask(*stamp, "south", "--out", "record")["id"]
    said = must(BUILD / "bin/meshtime", "--json", *stamp, "north", "south", "--out-dir", "records")
    require(json.loads(said)["stamps"][0]["id"] != south, "a file gets its twin's stamp")
