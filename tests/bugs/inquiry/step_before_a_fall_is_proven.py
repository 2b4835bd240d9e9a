"""A counter falls 5 ms behind, its device stamps, and a fall destroys that device before anybody notices.

Right: the inquiry gives those stamps no false UTC, or a caution.
"""

from pathlib import Path

from _tunnel import collected, false_times
from rig import require


def case(folder: Path) -> None:
    # A beacon that comes in between shows the step, so it is tried at each part of a round.
    for at_s in (90, 90.1, 90.2, 90.3, 90.4):
        (place := folder / str(at_s)).mkdir()
        archive, stamps = collected(place, 120, f"""
            {{at_s = {at_s}, do = "clock_fault", devices = [5], step_us = -5000, for_s = 1}},
            {{at_s = {at_s + 0.01}, do = "burst", devices = [5], stamps_each = 2, within_s = 0.01}},
            {{at_s = {at_s + 0.07}, do = "kill", devices = [5]}}""")
        require(all(row["caution"] for row in false_times(archive, stamps)),
                "a proven UTC is 5 ms out, with no caution")
