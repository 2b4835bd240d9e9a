"""A mine began on slow calendars, and then had feeds for a while. A right laptop revokes a device, which voids no earlier stamp.

True time is `BEHIND_S` ahead of this host's clock, for the feeds and the laptop alike. `BEHIND_S=0` is the control.
"""

import os
import time
from pathlib import Path

from rig import BUILD, Bridge, Mine, must, require, run, text, until

BEHIND_S = int(os.environ.get("BEHIND_S", 3600))


def case(folder: Path) -> None:
    mine, record = Mine(folder, 6, reach=5, anchors=[0, 1, 2], voters=range(4)), folder / "fall.record"
    laptop = ("faketime", "--exclude-monotonic", "-f", f"+{BEHIND_S}s", BUILD / "bin/meshtime")
    mine.settle()
    ahead = BEHIND_S * 10**9
    with Bridge(mine.devices[0], ahead), Bridge(mine.devices[1], ahead), Bridge(mine.devices[2], ahead):
        until(lambda: mine.client(5).now().true_interval is not None, "bounds on true time")
        time.sleep(3)
        text("--device", mine.devices[5], "stamp", "-", "--out", record, stdin="roof fall")
    bare = folder / "bare.record"
    bare.write_bytes(record.read_bytes())
    mine.stop()
    mine.start(*range(5))
    until(lambda: mine.client(0).now().interval is not None, "a time")
    print(mine.client(0).now())
    text("verify", bare, "--roster", mine.roster)
    print(must(*laptop, "roster", "revoke", "--mine", mine.authority, "post-5", "--device", mine.devices[0],
               *(f"--alive=post-{each}" for each in range(5))))
    done = run(BUILD / "bin/meshtime", "verify", bare, "--roster", mine.roster)
    require(done.returncode == 0, f"a stamp from before the revocation is void: {done.stdout}{done.stderr}")
