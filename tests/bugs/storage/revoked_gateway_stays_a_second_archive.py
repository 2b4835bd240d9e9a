"""Two of three gateways are beyond a fall, and all have their cable. One of the two is revoked at the first.

Right: the other sends it no more records, and does not count on it. With CONTROL=1 it is not revoked, and gets them.
"""

import time
from pathlib import Path

from rig import Mine, archived, require, text, until, within
from rig.archives import CONTROL


def case(folder: Path) -> None:
    mine = Mine(folder, 12, gateways=[0, 4, 11])
    mine.settle()
    mine.cut(range(2), range(2, 12))
    mine.cut(range(2, 11), [11])
    if not CONTROL:
        text("roster", "revoke", "--mine", mine.authority, "11")
        mine.install(0)
        within(60, (mine.devices[4] / "roster.heard").exists)
    time.sleep(15)
    mine.stamp(5, "secret")
    until(lambda: "secret" in archived(mine.archives[4]), "the upload")
    require(within(15, lambda: "secret" in archived(mine.archives[11])) == CONTROL, "the revoked gateway has the stamp")
    require(CONTROL or within(60, lambda: "secret" in archived(mine.archives[0])), "no sound second archive has it")
