"""In a mine of at most 20 fixed devices, a stamp that the one archive has is not exposed.
Spares on a shelf are not in it.

CONTROL=1 enrols no spares.
"""

from pathlib import Path

from rig import Mine, archived, ask, eventually, status, text, until
from rig.inquiry import CONTROL


def case(folder: Path) -> None:
    mine = Mine(folder, 12, reach=4, gateways=[0])
    for number in range(0 if CONTROL else 10):
        key = ask("roster", "keygen", "--device", folder / f"spare{number}")["key"]
        text("roster", "enrol", "--mine", mine.authority, key, "--name", f"spare-{number}", "--role", "fixed")
        text("roster", "park", "--mine", mine.authority, f"spare-{number}")
    mine.install(*range(12))
    mine.settle()
    mine.stamp(6, "shot")
    until(lambda: "shot" in archived(mine.archives[0]), "the archive")
    eventually(70, lambda: status(mine.devices[6])["records"]["exposed"] == 0, "the archived stamp stays exposed")
