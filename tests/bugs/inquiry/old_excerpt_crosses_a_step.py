"""A counter stepped by less than its links were wide, and version 0.3 cut an excerpt. None of its notes is false."""

import shutil
from pathlib import Path

from _tunnel import false_times
from rig import require, rows


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_small-step-of-0.3.tar.xz"), folder)
    false = false_times(folder / "excerpt", rows(folder / "stamps.csv"))
    require(not false, f"{len(false)} proven times are false, with no caution")
