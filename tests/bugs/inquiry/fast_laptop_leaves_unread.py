"""A reading fails on a laptop whose clock is a day fast. The clock is set, and a whole reading clears the fault.

`FAST_S=0` is the control.
"""

import os
import time
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, text
from segments import refusing


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 3), folder / "archive"
    laptop = ("faketime", "--exclude-monotonic", "-f", f"+{os.environ.get('FAST_S', 86400)}s", BUILD / "bin/meshtime")
    mine.start()
    mine.stamp(2, "roof fall")
    key = ("--key", mine.collector)
    text("collect", archive, *mine.devices, *key)
    mine.stamp(2, "aftershock")
    with refusing(archive):
        assert run(*laptop, "collect", archive, mine.devices[2], *key).returncode == 1
    time.sleep(2)
    text("collect", archive, *mine.devices, *key)
    assert "roof fall" in archived(archive)
    done = run(BUILD / "bin/meshtime", "audit", archive)
    require(done.returncode == 0, f"the device was read in full, and nothing is missing:\n{done.stdout}")
