"""`stamp --wait-delivered --timeout-s 5` waits for a batch of 100, with no gateway in reach. The daemon then hangs.

"`--wait-delivered` exits 1 at the timeout, and still writes the record." With CONTROL=1 the daemon runs on.
"""

import contextlib
import subprocess
import time
from pathlib import Path

from rig import BUILD, Mine, require, within
from rig.fleet import CONTROL


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    (out := folder / "out").mkdir()
    files = [folder / f"reading{number}" for number in range(100)]
    for file in files:
        file.write_text(file.name)
    command = subprocess.Popen([BUILD / "bin/meshtime", "--device", mine.devices[2], "stamp", *files, "--out-dir", out,
                                "--wait-delivered", "--timeout-s", "5"], stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
    time.sleep(3)
    with contextlib.nullcontext() if CONTROL else mine.paused(2):
        ended = within(60, lambda: command.poll() is not None)
        written = len(list(out.glob("*.record")))
    require(ended, f"a minute later the command still waits, and has written {written} of 100 records")
    assert written == 100
