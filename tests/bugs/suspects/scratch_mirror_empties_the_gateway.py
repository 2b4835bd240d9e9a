"""A gateway has `keep_days`, and the mine's mirror has been off for longer. A laptop, with another collector's key,
runs the manual's `mirror --relieve` into a scratch folder, which is then deleted.

Right: the mine's mirror still gets the records. With CONTROL=1 the laptop leaves `--relieve` out.
"""

import shutil
import time
from pathlib import Path

from rig import archived, ask, confirmed, require, status, text, until
from rig.hosts import CABLE, CONTROL, Site, command, say


def case(folder: Path) -> None:
    mine, archive, laptop = Site(folder, 5, reach=4, gateways=[0]), folder / "srv", folder / "laptop"
    mine.settings[0]["gateway"] |= {"listen": CABLE, "keep_days": 0}
    text("roster", "enrol", "--mine", mine.authority, ask("roster", "keygen", "--device", laptop)["key"],
         "--name", "laptop", "--role", "collector")
    mine.install(*range(5))
    mine.settle()
    until(lambda: command("mirror", archive, "--key", mine.collector, "--gateway", CABLE).returncode == 0, "a mirror")
    stamps = mine.stamp(2, *(f"reading {number}" for number in range(50)))
    until(lambda: len(archived(mine.archives[0])) == 50 and status(mine.devices[2])["backlog"] == 0, "the upload")
    text("segments", "mend", mine.archives[0])  # Closes the open file, as a few megabytes would.
    time.sleep(2)
    text("mirror", confirmed(folder / "scratch"), "--key", laptop, "--gateway", CABLE, *["--relieve"] * (not CONTROL))
    shutil.rmtree(folder / "scratch")
    time.sleep(90)
    done = command("mirror", archive, "--key", mine.collector, "--gateway", CABLE)
    say(done.returncode, done.stdout, done.stderr)
    require(len(archived(archive)) == 50,
            f"of 50 stamps the mirror has {len(archived(archive))} (exit {done.returncode}), the gateway "
            f"{len(archived(mine.archives[0]))} and the devices {sum(bool(mine.holders(stamp)) for stamp in stamps)}. "
            f"`mine` says {mine.view(0)['verdict']}")
