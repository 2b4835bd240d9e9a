"""A large archive is collected while the roster has two histories, and again after `roster merge`, as advised.

Right: the second `collect` takes the stamps that the first had to refuse.
With CONTROL=1 it is collected only after the merge. FULL_SIZE=1 makes the archive large in earnest.
"""

import os
import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.archives import CONTROL, command, items_in, own_cache, stamping, timeline, verdict
from rig.histories import part
from rig.surface import ids_in


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 8, reach=7, gateways=[0, 7])
    mine.settle()
    if os.environ.get("FULL_SIZE") == "1":
        with stamping(mine):
            while items_in(mine.archives[7]) < 100_000:
                time.sleep(2)
    else:
        os.environ.setdefault("MESHTIME_LARGE_ARCHIVE", "1")
    archive = folder / "all"
    before = {mine.stamp(each, f"before {each}")[0].id for each in range(8)}
    until(lambda: before <= ids_in(mine.archives[0]), "the upload")
    part(mine)
    apart = {mine.stamp(each, f"gas {each} {turn}")[0].id for each in (4, 5) for turn in range(10)}
    until(lambda: apart <= ids_in(mine.archives[7]), "their side's archive")
    time.sleep(10)
    text("collect", archive, mine.archives[0])
    if not CONTROL:
        assert "collect it again" in text("collect", archive, mine.archives[7], code=1)

    mine.heal()
    until(lambda: command("--device", mine.devices[0], "roster", "merge", "--mine", mine.authority).returncode == 0,
          "the merge")
    until(lambda: all((each / "roster").read_bytes() == mine.roster.read_bytes() for each in mine.archives.values()),
          "the merged roster")
    again = command("collect", archive, mine.archives[7])
    code, ids, _ = timeline(archive)
    require(apart <= ids, f"{len(apart - ids)} of {len(apart)} stamps are never taken. `collect` exits "
            f"{again.returncode}: {again.stdout}`timeline` exits {code}")
    said = verdict(command("audit", archive))
    require("FAULT" not in said, f"it has every stamp, and `audit` says {said}")
