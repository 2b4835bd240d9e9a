"""The power fails at each sync of `roster init`, and the operator runs it again.

Right: the folder then holds a mine, in which a device can be enrolled. With CONTROL=1 the power fails just afterwards.
"""

from pathlib import Path

from rig import ask, require, run, text
from rig.volatile_disks import COMMAND, CONTROL, Disk


def case(folder: Path) -> None:
    disk, key = Disk(folder / "laptop"), ask("roster", "keygen", "--device", folder / "device")["key"]
    disk.tell("record", int(not CONTROL))
    text("roster", "init", "--mine", disk.folder / "mine")
    disk.tell("mark")
    stuck, instants = [], len(disk.tell("instants").split())
    for instant in range(instants):
        mine = disk.image(folder / f"cut{instant}", instant=instant) / "mine"
        again = run(COMMAND, "roster", "init", "--mine", mine)
        if run(COMMAND, "roster", "enrol", "--mine", mine, key).returncode != 0:
            stuck.append(again.stderr.strip().replace(f"{mine.parent}/", ""))
    require(not stuck, f"{len(stuck)} of {instants} cuts leave no mine, and `init` says {sorted(set(stuck))}")
