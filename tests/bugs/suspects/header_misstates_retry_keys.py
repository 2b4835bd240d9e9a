"""One retry key and digest are stamped with the labels "try 1" and "try 2", through the C library.

Right: as long as meshtime.h says so, the second gets the first stamp, or is in doubt. With CONTROL=1 the labels are
alike.
"""

from pathlib import Path

import meshtime
from rig import SOURCE, require
from rig.hosts import CONTROL, Site, command, timeline


def case(folder: Path) -> None:
    if "The same key and digest get the first stamp again" not in (SOURCE / "include/meshtime/meshtime.h").read_text():
        return
    mine = Site(folder, 5, reach=4)
    mine.settle()
    first, second = (mine.client(1).stamp_all([meshtime.Event.of(b"shot", retry_key="shot 17", label=label)])[0]
                     for label in ("try 1", "try 1" if CONTROL else "try 2"))
    mine.stop()
    command("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    listed = [(row["label"], row["in_doubt"], row["caution"]) for row in timeline(folder / "archive")]
    require(isinstance(second, meshtime.InDoubt) or second.id == first.id,
            f"one key and digest made two events, with no doubt or caution: {listed}")
