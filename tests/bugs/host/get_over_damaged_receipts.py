"""`get` fetches a stamp again over a file of receipts that is cut short."""

import os
from pathlib import Path

from rig import BUILD, Mine, ask, require, run


def case(folder: Path) -> None:
    mine, record = Mine(folder, 5), folder / "fall.record"
    mine.start()
    stamp = ask("--device", mine.devices[0], "stamp", "-", "--out", record, stdin="roof fall")
    os.truncate(stamp["receipts"], 30)
    done = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "get", stamp["id"], "--out", record)
    require(done.returncode == 0, f"get fails: {done.stderr}")
