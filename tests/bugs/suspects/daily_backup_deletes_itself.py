"""The three lines at the top of docs/archive.md are followed. Then the archive's disk dies, so that its mount point is
an empty folder, and the daily lines run again.

Right: the backup still has the records. With CONTROL=1 the disk is sound.
"""

import re
import time
from pathlib import Path

from rig import BUILD, SOURCE, archived, confirmed, must, require, run, status, text, until
from rig.disks import real_disk
from rig.hosts import CABLE, CONTROL, Site, command, say


def case(folder: Path) -> None:
    mine, archive, backup = Site(folder, 5, reach=4, gateways=[0]), folder / "srv", folder / "backup"
    mine.settings[0]["gateway"] |= {"listen": CABLE, "keep_days": 0}
    real_disk(archive)
    recipe = re.findall(r"```sh\n(.*?)```", (SOURCE / "docs/archive.md").read_text(), re.DOTALL)[0].splitlines()[1:]
    daily = "\n".join(recipe).replace("/srv/archive", str(archive)).replace("/mnt/backup/archive", str(backup))

    def run_daily() -> int:
        done = run("env", f"PATH={BUILD / 'bin'}:/usr/bin:/bin", "sh", "-ec", daily)
        say("the daily lines exit", done.returncode, done.stderr)
        return done.returncode

    mine.settle()
    stamps = mine.stamp(2, *(f"reading {number}" for number in range(50)))
    until(lambda: len(archived(mine.archives[0])) == 50 and status(mine.devices[2])["backlog"] == 0, "the upload")
    text("segments", "mend", mine.archives[0])  # Closes the open file, as a few megabytes would.
    until(lambda: time.sleep(2)
          or text("mirror", confirmed(archive), "--key", mine.collector, "--gateway", CABLE, "--relieve")
          and not archived(mine.archives[0]), "the relief")
    until(lambda: time.sleep(5) or text("collect", confirmed(archive), *mine.devices, "--key", mine.collector, "--free")
          and not mine.holders(stamps[0]), "the devices to erase")
    run_daily()
    assert len(archived(backup)) == 50 and command("audit", backup).returncode == 0
    if not CONTROL:
        must("umount", archive)
    code = run_daily()
    require(len(archived(backup)) == 50,
            f"the daily lines exit {code}, even under `sh -e`, and leave {len(list(backup.iterdir()))} files "
            f"in the backup. Of 50 stamps the gateway has {len(archived(mine.archives[0]))}, and the devices "
            f"{sum(bool(mine.holders(stamp)) for stamp in stamps)}")
