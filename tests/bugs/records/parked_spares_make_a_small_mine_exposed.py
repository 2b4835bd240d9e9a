"""In a mine of at most 20 fixed devices, a stamp that the one archive has is owed no more, and the mine stays healthy.
Spares on a shelf are not in it.

CONTROL=1 enrols no spares.
"""

import time
from pathlib import Path

from rig import Mine, archived, ask, eventually, require, status, text, until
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
    eventually(180, lambda: time.sleep(2) or status(mine.devices[0], "mine")["oldest_exposed_s"] > 60,
               "one archive's word ends the report")
    findings = status(mine.devices[0], "mine")["findings"]
    require(all(finding["kind"] != "exposed" for finding in findings), "the mine calls for help in vain")
