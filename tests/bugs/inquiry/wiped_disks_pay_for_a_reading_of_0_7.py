"""As wiped_disks_end_the_doubt_of_damage.py, but 0.7 first read the accusers' disks, and did not list what they had."""

from pathlib import Path

import wiped_disks_end_the_doubt_of_damage as plain
from rig.old_release import released


def case(folder: Path) -> None:
    plain.case(folder, released("0.7"))
