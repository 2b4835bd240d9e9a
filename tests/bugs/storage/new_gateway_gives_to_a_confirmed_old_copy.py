"""A relieving mirror's archive is on the root disk, where it had to be confirmed. It is copied to a new disk, which is
mounted over it, listed in /etc/fstab and confirmed. Later the gateway's archive is lost, and begun again. One day the
mirror's disk is not mounted, so the mirror finds the old copy. That happens after each of two confirmations.

Right (docs/archive.md, Retention): "an earlier copy of one that has moved" is refused.
With CONTROL=1 the gateway keeps its archive.
"""

import json
import shutil
from pathlib import Path
from typing import Any

from _days import a_day, stamps_of
from rig import Mine, must, require, text, until, within
from rig.archives import CONTROL, GATEWAY, command, own_cache, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    point, disk = folder / "srv", folder / "disk"
    point.mkdir()

    def relieve() -> Any:
        return json.loads(command("--json", "mirror", point / "archive", "--key", mine.collector, "--roster",
                                  mine.roster, "--gateway", GATEWAY, "--relieve").stdout)

    def relieved() -> bool:
        relieve()
        return within(8, lambda: "here" not in states(mine.archives[0]))

    def begin_the_gateway_again() -> None:
        if not CONTROL:
            mine.stop(0)
            shutil.rmtree(mine.archives[0])
            mine.start(0)

    def require_no_loss_with_the_disk_away(day: str) -> None:
        must("umount", point)
        a_day(mine, day)
        said = relieve()["remarks"]
        emptied = within(30, lambda: "here" not in states(mine.archives[0]))
        must("mount", "--bind", disk, point)
        later = relieve()["lacking"]
        has = stamps_of(day, point / "archive")
        require(not emptied and has == 100,
                f"with its disk away the mirror remarks {said}, and the gateway gives its records up. Once the disk is "
                f"back the archive has {has} of {day}'s 100 stamps: {later}")

    mine.settle()
    a_day(mine, "monday")
    until(lambda: "segments confirm" in str(relieve()["remarks"]), "the mirror to ask")
    text("segments", "confirm", point / "archive")
    until(relieved, "the first relief")

    real_disk(disk, size_mb=64)
    must("cp", "-a", point / "archive", disk)
    must("mount", "--bind", disk, point)
    (folder / "fstab").write_text(f"LABEL=archive {point} ext4 nofail 0 2\n")
    must("mount", "--bind", folder / "fstab", "/etc/fstab")
    # After the first, it could still be a trial, so no relief is owed yet.
    text("segments", "confirm", point / "archive")
    begin_the_gateway_again()
    a_day(mine, "tuesday")
    relieve()
    require(stamps_of("tuesday", point / "archive") == 100, "an archive that is confirmed once is not filled")
    require_no_loss_with_the_disk_away("wednesday")

    text("segments", "confirm", point / "archive")
    begin_the_gateway_again()
    a_day(mine, "thursday")
    until(relieved, "the relief by the new disk")
    require_no_loss_with_the_disk_away("friday")
