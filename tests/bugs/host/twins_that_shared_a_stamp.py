"""Version 0.3 gave files of equal content one record. Their retry gives none a second stamp, with a later time."""

import json
import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, ask, must, require


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "upload")
    Path("a").write_text("ALARM")
    first = ask(*stamp, "a", "--label=north", "--out", "a.record")["id"]
    for name in "bc":
        shutil.copy("a", name)
        shutil.copy("a.record", f"{name}.record")
    for _ in range(2):
        said = must(BUILD / "bin/meshtime", "--json", *stamp, "--out-dir", ".", "c", "b", "a",
                    "--label=south", "--label=north", "--label=north")
        other, *same = (each["id"] for each in json.loads(said)["stamps"])
        require(same == [first] * 2, f"a file that has its record is stamped again: {same}")
        require(other != first, "an event with another label keeps its twin's stamp")
