"""The last holder of a stamp cannot be collected. A reading of the empty disk that replaces its own clears nothing.

`NEW_DISK=0` is the control.
"""

import fcntl
import os
import signal
import time
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, text


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 3), folder / "archive"
    mine.settle()
    key = ("--key", mine.collector)
    mine.stamp(1, "shift begins")
    time.sleep(8)
    text("collect", archive, *mine.devices, *key)
    assert mine.stamp(1, "roof fall")[0].copies == 3
    mine.stop()
    reader = os.open(archive / "logs/1", os.O_RDONLY)
    fcntl.flock(reader, fcntl.LOCK_SH)  # As `audit` or `timeline` does.
    text("collect", archive, mine.devices[2], code=1)
    os.close(reader)
    assert "unread" in text("audit", archive, code=1)
    if os.environ.get("NEW_DISK") != "0":
        mine.wipe(2)
        mine.start(2)
        mine.stamp(2, "new disk")
        mine.stop(2, how=signal.SIGTERM)
        text("collect", archive, mine.devices[2])
    assert "roof fall" not in archived(archive)
    done = run(BUILD / "bin/meshtime", "audit", archive)
    require("unread" in done.stdout, f"the old disk was never read, but audit exits {done.returncode}\n{done.stdout}")
