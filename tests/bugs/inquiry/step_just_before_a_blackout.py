"""A counter steps, its device stamps, and the power fails before anybody notices. That stamp is not called proven."""

from pathlib import Path

from _tunnel import collected, false_times
from rig import require


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 300, """
        {at_s = 150, do = "clock_fault", devices = [5], step_us = -5000, for_s = 1},
        {at_s = 150.01, do = "burst", devices = [5], stamps_each = 2, within_s = 0.01},
        {at_s = 150.3, do = "kill", for_s = 20}""")
    assert stamps
    false = false_times(archive, stamps)
    require(not false, f"{len(false)} proven times are false, with no caution")
