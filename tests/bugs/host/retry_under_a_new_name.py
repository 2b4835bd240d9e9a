"""A file is stamped into a folder under a key, and tried again under a new name, then with a new label.

Each is another event.
"""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    for name in ("alarm", "alarm.1"):
        Path(name).write_text("ALARM")
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "alarm 1", "--out-dir", ".")
    tries = [("alarm", "--label=gas"), ("alarm.1", "--label=gas"), ("alarm", "--label=gas (retry)")] * 2
    ids = [json.loads(run(BUILD / "bin/meshtime", "--json", *stamp, *words).stdout)["stamps"][0].get("id")
           for words in tries]
    require(len(set(ids) - {None}) == 3 and ids[:3] == ids[3:], f"each event does not get one stamp: {ids}")
