"""A counter steps twice, each time by less than its links are wide. No note gives a false time."""

from pathlib import Path

from _tunnel import collected, false_times
from rig import require, text


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 330, """
        {at_s = 160, do = "link", devices = [9], extra_delay_us = 400, for_s = 100},
        {at_s = 100, do = "anchor_down", for_s = 120},
        {at_s = 190, do = "burst", devices = [9], stamps_each = 10, within_s = 12},
        {at_s = 208, do = "clock_fault", devices = [9], step_us = -300, for_s = 1, every_s = 10, times = 2}""")
    text("reconcile", archive)
    false = false_times(archive, stamps)
    require(not false, f"{len(false)} proven times are false, with no caution")
