"""The auditor has one gateway's archive, and only an older backup of the other's, which lacks a gas alarm. The audit
says INCOMPLETE. The authority then takes the second gateway out of service, with `roster retire --for-good`.

Right: under that roster the audit still says INCOMPLETE.
CONTROL=1 retires another device.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, ask, require, text, until
from rig.inquiry import CONTROL


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 8, gateways=[0, 7], voters=range(1, 5)), folder / "archive"

    def deliver(issuer: int, label: str, gateway: int) -> None:
        mine.stamp(issuer, label)
        until(lambda: label in archived(mine.archives[gateway]), label)
        time.sleep(15)

    mine.settle()
    deliver(6, "shift begins", 7)
    shutil.copytree(mine.archives[7], folder / "backup")
    time.sleep(45)
    deliver(1, "all clear", 0)
    mine.stop(0)
    deliver(6, "gas alarm", 7)
    mine.stop()
    text("collect", archive, mine.archives[0], folder / "backup")
    assert "ends before the rest" in text("audit", archive) and "gas alarm" not in archived(archive)
    text("roster", "retire", "post-5" if CONTROL else "post-7", "--for-good", "--mine", mine.authority)
    said = [" ".join(line.split()) for line in text("audit", archive, "--roster", mine.roster).splitlines()
            if line.startswith(("SOUND", "INCOMPLETE", "Read"))]
    require(not ask("audit", archive, "--roster", mine.roster)["sound"],
            f"with no more evidence, the audit says {said}")
