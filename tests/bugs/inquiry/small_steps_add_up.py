"""A counter steps by less than its links are wide: once under version 0.3, and twice here. No note is false.

Whether two steps show depends on the radio's luck. The archive of 0.3 always gives the same.
"""

import shutil
from pathlib import Path

from _tunnel import collected, false_times
from rig import require, rows, text


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 330, """
        {at_s = 160, do = "link", devices = [9], extra_delay_us = 400, for_s = 100},
        {at_s = 100, do = "anchor_down", for_s = 120},
        {at_s = 190, do = "burst", devices = [9], stamps_each = 10, within_s = 12},
        {at_s = 208, do = "clock_fault", devices = [9], step_us = -300, for_s = 1, every_s = 10, times = 2}""")
    text("reconcile", archive)
    shutil.unpack_archive(Path(__file__).with_name("_small-step-of-0.3.tar.xz"), folder)
    false = false_times(archive, stamps) + false_times(folder / "old", rows(folder / "stamps.csv"))
    require(not false, f"{len(false)} proven times are false, with no caution")
