"""A counter steps by less than its links are wide, at even gaps, from landmark to landmark. No note is false."""

from pathlib import Path

from _tunnel import collected, false_times
from rig import require, text


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 330, """
        {at_s = 70, do = "link", devices = [9], extra_delay_us = 400, for_s = 250},
        {at_s = 75, do = "clock_fault", devices = [9], step_us = -150, for_s = 1, every_s = 5, times = 45},
        {at_s = 100, do = "anchor_down", for_s = 120},
        {at_s = 120, do = "burst", devices = [9], stamps_each = 30, within_s = 95}""")
    text("reconcile", archive)
    false = false_times(archive, stamps)
    require(not false, f"{len(false)} proven times are false")
