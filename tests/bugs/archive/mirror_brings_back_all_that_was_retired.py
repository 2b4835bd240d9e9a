"""The surface retires old segments, which the gateway still has. Its archive then meets a bad sector and is mended.

Right: the mirror takes only what is missing, so new stamps go on reaching a disk that is sized for the days kept.
With CONTROL=1 nothing is damaged. With UPGRADE=1 the trigger is only that the mirror was of 0.5 until then.
"""

import os
import shutil
from pathlib import Path

from rig import BUILD, confirmed, fill, must, require, text
from rig.archives import CONTROL, bad_sector, grow_to, own_cache, pages_of_rows, timeline, uploaded
from rig.old_release import released
from rig.surface import close_for_good, mirror_once, mirror_words, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    upgrades = os.environ.get("UPGRADE") == "1"
    first = Path(os.environ.get("OLD") or released("0.5")) if upgrades else BUILD
    mine = one_gateway(folder)
    disk, shelf = folder / "disk", folder / "shelf"
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
    archive = disk / "all"
    old = grow_to(mine, 16_000)
    for label in ("last week", "today"):
        uploaded(mine, label)
        must(first / "bin/meshtime", *mirror_words(mine, archive)[1:])
        must(first / "bin/meshtime", "segments", "mend", archive) if upgrades else close_for_good(archive)
        if label == "last week":
            must(first / "bin/meshtime", "segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    filler = fill(disk)
    os.truncate(filler, filler.stat().st_size - 2_000_000)
    if not CONTROL and not upgrades:
        segment = max(archive.glob("segments/0*.db"))
        bad_sector(segment, pages_of_rows(segment)[0])
        text("segments", "mend", archive)

    [alarm] = mine.stamp(2, "gas")
    uploaded(mine, "after it")
    runs = [mirror_once(mine, archive) for _ in range(3)]
    ids = timeline(archive)[1]
    require(alarm.id in ids, f"the mirror took back {len(ids & set(old))} of {len(old)} retired stamps, left "
            f"{shutil.disk_usage(disk).free} bytes, and never gets a new one: {runs[-1]}")
    # A pack that also has something new comes whole.
    require(len(ids & set(old)) < len(old) / 5,
            f"the mirror took back {len(ids & set(old))} of {len(old)} retired stamps")
