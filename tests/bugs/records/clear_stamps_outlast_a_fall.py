"""In a thin tunnel of real daemons, a stamp is called clear only once it would outlast a fall of 20 devices."""

from pathlib import Path

from rig import Mine, text
from rig.thin_tunnel import DEVICES, gets_clear_after_a_cut


def case(folder: Path) -> None:
    mine = Mine(folder, DEVICES, reach=2)
    for first in range(DEVICES - 2):
        text("roster", "survey", "--mine", mine.authority, *(f"--together=post-{first + n}" for n in range(3)))
    mine.install(*range(DEVICES))
    gets_clear_after_a_cut(mine, folder)
