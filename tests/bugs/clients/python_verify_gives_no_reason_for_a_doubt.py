"""A sensor is revoked, so its stamp is in doubt. Python's `verify` must give the command's judgement, which says why.

With CONTROL=1 nothing is revoked, and the stamp is checked against another event.
"""

from pathlib import Path

import meshtime
from rig import Mine, require, text
from rig.hosts import CONTROL


def case(folder: Path) -> None:
    mine = Mine(folder, 6, voters=range(5))
    mine.settle()
    stamp, = mine.stamp(5, "roof fall")
    if not CONTROL:
        text("roster", "revoke", "post-5", "--mine", mine.authority, "--device", mine.devices[0])
    try:
        meshtime.verify(stamp, mine.roster, b"gas alarm" if CONTROL else b"roof fall")
    except meshtime.NotVerified as failure:
        require(str(failure) != "", f"it raises {failure!r}, with no word of the doubt or its cause")
    else:
        raise AssertionError("it verifies")
