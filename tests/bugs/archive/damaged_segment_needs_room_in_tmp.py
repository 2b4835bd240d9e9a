"""A segment has a bad sector, and the temporary folder is missing, or smaller than that segment.

Right: `timeline` gives the stamps of its sound rows, as it does with CONTROL=1, where that folder has room.
"""

import os
from pathlib import Path
from unittest.mock import patch

from rig import must, require, text
from rig.archives import CONTROL, bad_sector, command, own_cache, pages_of_rows, uploaded
from rig.surface import one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, temporary = one_gateway(folder), folder / "all", folder / "tmp"
    for batch in range(30):
        mine.stamp(2, *(f"gas {batch} {each}" for each in range(30)))
    uploaded(mine, "last")
    text("collect", archive, mine.archives[0])
    mine.stop()
    text("segments", "mend", archive)
    segment = max((archive / "segments").glob("*.db"), key=lambda file: file.stat().st_size)
    bad_sector(segment, pages_of_rows(segment)[-1])
    temporary.mkdir()
    must("mount", "-t", "tmpfs", "-o", f"size={'64m' if CONTROL else '16k'}", "tmpfs", temporary)
    faults = []
    for state, place in (("small", temporary), ("missing", temporary if CONTROL else folder / "none")):
        with patch.dict(os.environ, TMPDIR=str(place)):
            done = command("timeline", archive)
        print(state, done.stderr)
        if "gas " not in done.stdout:
            faults.append(f"exits {done.returncode} if that folder is {state}")
    require(not faults, f"it gives no stamp, and {', and '.join(faults)}")
