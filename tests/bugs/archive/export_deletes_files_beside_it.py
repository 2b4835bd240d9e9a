"""A script names its excerpts and bundles NAME.MICROSECONDS. Somebody then makes one that is called NAME.

Right: the earlier ones are still there. With CONTROL=1 the script's names have seconds.
"""

import time
from pathlib import Path

from rig import Mine, require, text
from rig.archives import CONTROL, command


def case(folder: Path) -> None:
    mine, archive, exhibits = Mine(folder, 4), folder / "archive", folder / "exhibits"
    mine.settle()
    stamp, = mine.stamp(2, "roof fall")
    mine.stop()
    text("collect", archive, *mine.devices, "--roster", mine.roster)
    exhibits.mkdir()
    ending = time.time_ns() // (10**9 if CONTROL else 1000)
    gone = []
    for verb in ("export", "bundle"):
        for out in (exhibits / f"{verb}.{ending}", exhibits / verb):
            done = command(verb, archive, "--around", stamp.id, "--out", out)
            assert out.exists(), done
        if not (exhibits / f"{verb}.{ending}").exists():
            gone.append(f"{verb}.{ending}")
    require(not gone, f"these were deleted with no word: {gone}")
