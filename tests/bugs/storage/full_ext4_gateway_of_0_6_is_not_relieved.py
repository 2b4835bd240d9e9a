"""A gateway of 0.6 has its archive on an ext4 disk that is full, root's share too. It is upgraded.

Right (docs/archive.md, Retention): its mirror relieves it. With CONTROL=1 the disk fills after the upgrade.
"""

import json
import time
from pathlib import Path

from _full_at_the_upgrade import old_gateway, start_as_the_service
from rig import BUILD, confirmed, require, until, within
from rig.archives import CONTROL, GATEWAY, command, states
from rig.disks import fill_for_good
from rig.old_release import use


def case(folder: Path) -> None:
    mine = old_gateway(folder)
    kept = mine.archives[0]
    if not CONTROL:
        fill_for_good(kept.parent)
    mine.stop()
    use(BUILD)
    start_as_the_service(mine)
    if CONTROL:
        until((kept / "segments/reserve.6").exists, "the spares")
        fill_for_good(kept.parent)
    said: list[str] = []

    def relieved() -> bool:
        said[:] = json.loads(command("--json", "mirror", confirmed(folder / "all"), "--key", mine.collector, "--roster",
                                     mine.roster, "--gateway", GATEWAY, "--relieve").stdout)["remarks"]
        time.sleep(3)
        return "retired" in states(kept)

    require(within(45, relieved), f"the gateway keeps what the mirror holds, and stays full: {said}")
