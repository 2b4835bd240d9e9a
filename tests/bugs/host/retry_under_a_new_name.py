"""A file is stamped into a folder under a key, and tried again under a new name, then with a new label."""

import os
from pathlib import Path

from rig import BUILD, Mine, ask, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    os.chdir(folder)
    for name in ("alarm", "alarm.1"):
        Path(name).write_text("ALARM")
    stamp = ("--device", mine.devices[0], "stamp", "--retry-key", "alarm 1", "--out-dir", ".")
    ask(*stamp, "alarm", "--label=gas")
    Path("alarm.record").unlink()
    renamed = run(BUILD / "bin/meshtime", *stamp, "alarm.1", "--label=gas")
    relabelled = run(BUILD / "bin/meshtime", *stamp, "alarm", "--label=gas (retry)")
    require(renamed.returncode == relabelled.returncode == 0,
            f"the retry gets no record: {renamed.stderr.strip()} {relabelled.stderr}")
