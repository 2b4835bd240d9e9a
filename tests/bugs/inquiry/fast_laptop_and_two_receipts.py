"""In an anchored mine, a stolen device is revoked from a laptop that is five minutes fast. What it stamps later
fails, even beside two neighbours that have not heard.

`FAST_S=0` is the control.
"""

import os
import time
from pathlib import Path

from rig import BUILD, Bridge, Mine, must, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7, anchors=[0, 1, 2], voters=range(5))
    laptop = ("faketime", "--exclude-monotonic", "-f", f"+{os.environ.get('FAST_S', 300)}s", BUILD / "bin/meshtime")
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.settle()
        until(lambda: all(mine.client(number).now().anchored for number in mine.running), "an anchored mine")
        mine.cut([5, 6, 7], range(5))
        print(must(*laptop, "roster", "revoke", "--mine", mine.authority, "post-5", "--device", mine.devices[0],
                   *(f"--alive=post-{each}" for each in range(5))))
        mine.install(0)
        time.sleep(10)
        record = folder / "forged.record"
        text("--device", mine.devices[5], "stamp", "-", "--out", record, stdin="forged inspection")
    done = run(BUILD / "bin/meshtime", "verify", record, "--roster", mine.roster)
    require(done.returncode == 1, f"a record from 10 s after the revocation verifies: {done.stdout}")
