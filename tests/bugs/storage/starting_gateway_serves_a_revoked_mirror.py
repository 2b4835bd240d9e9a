"""A collector's key is revoked while the gateway is off. Its thief calls as soon as the gateway starts, a moment
before any neighbour is heard.

Right: the key gets nothing.
"""

import subprocess
import time
from pathlib import Path

from _disks import a_day, surface
from rig import archived, require, status, text, until
from rig.surface import mirror_words


def case(folder: Path) -> None:
    mine, stolen, loot = surface(folder), folder / "stolen-roster", folder / "loot"
    mine.settle()
    a_day(mine, "monday", 3)
    stolen.write_bytes(mine.roster.read_bytes())
    mine.stop(0)
    text("roster", "revoke", "--mine", mine.authority, "collector")
    mine.install(1, 2, 3)
    mine.cut([0], range(1, 4))
    words = [*mirror_words(mine, loot), "--roster", str(stolen), "--follow"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as thief:
        mine.launch(0)
        time.sleep(1.2)
        mine.heal()
        until(lambda: mine.answers(0) and status(mine.devices[0])["roster_version"] == 2, "the update")
        time.sleep(8)
        thief.terminate()
        said = thief.communicate()[0]
    require(not archived(loot), f"the revoked key took {len(archived(loot))} stamps: {said}")
