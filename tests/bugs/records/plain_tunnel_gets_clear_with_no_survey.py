"""The same as clear_stamps_outlast_a_fall.py, in a tunnel that nobody has surveyed."""

from pathlib import Path

from rig import Mine
from rig.thin_tunnel import DEVICES, gets_clear_after_a_cut


def case(folder: Path) -> None:
    gets_clear_after_a_cut(Mine(folder, DEVICES, reach=2), folder, is_surveyed=False)
