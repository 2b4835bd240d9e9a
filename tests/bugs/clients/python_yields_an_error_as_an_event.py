"""A Python consumer resumes with the cursor of another archive, as it does after a restore or a new archive.

`meshtime.events` must yield nothing, and raise `BadInput` with the cause, so that the consumer can start again.
With CONTROL=1 the cursor is this archive's.
"""

from pathlib import Path

import meshtime
from rig import require, until
from rig.surface import CONTROL, ids_in, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive = folder / "all"
    issued = {mine.stamp(2, f"gas {turn}")[0].id for turn in range(3)}
    until(lambda: mirror_once(mine, archive)[0] == 0 and ids_in(archive) == issued, "the mirror")
    cursor = [*meshtime.events(archive if CONTROL else mine.archives[0])][0]["cursor"]
    yielded, raised = [], None
    try:
        for event in meshtime.events(archive, cursor):
            yielded.append(event)
    except meshtime.BadInput as error:
        raised = error
    require(all("id" in each for each in yielded), f"it yields {yielded} as an event, and then raises {raised!r}")
