"""A relieving mirror starts before its disk is mounted, and so fills an archive that the disk then hides.

The gateway must give nothing up to that one, and the true archive must get every event.
"""

import subprocess
from pathlib import Path

from rig import Mine, archived, confirmed, eventually, must, require, run, text, until
from rig.disks import real_disk
from rig.surface import mirror_words


def case(folder: Path) -> None:
    mine, disk = Mine(folder, 4, gateways=[0]), folder / "disk"
    archive, own = disk / "archive", mine.archives[0]
    mine.settings[0]["gateway"] |= {"listen": "127.0.2.1", "keep_days": 0}
    mine.settle()
    disk.mkdir()
    real_disk(folder / "away")
    must("mount", "--bind", folder / "away", disk)
    words = [*mirror_words(mine, confirmed(archive)), "--relieve"]
    until(lambda: run(*words).returncode == 0, "the mirror")
    must("umount", disk)

    mine.stamp(2, "meanwhile")
    until(lambda: "meanwhile" in archived(own), "the upload")
    text("segments", "mend", own)
    said = run(*words).stdout
    require("not mounted" in said and not (own / "segments/released").exists(), f"it relieves the gateway: {said}")
    subprocess.Popen([*words, "--follow"], stdout=subprocess.DEVNULL)
    mine.stamp(2, "hidden")
    until(lambda: "hidden" in archived(archive), "the hidden archive")
    must("mount", "--bind", folder / "away", disk)
    mine.stamp(2, "later")
    eventually(120, lambda: {"meanwhile", "hidden", "later"} <= set(archived(archive)), "the true archive lacks some")
