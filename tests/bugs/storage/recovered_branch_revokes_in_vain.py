"""A fall cuts the radio between two gateways, and leaves their cable. One small update is installed beyond the fall.
Then the laptop with the authority's key and a collector's is lost. At the first gateway the operator recovers with
the spare, from that device's roster, and revokes the collector. The cable brings that to the second gateway.

Right (docs/gateways.md): "The cable brings the update. The gateway serves that key no more".
With CONTROL=1 the far side has had no update of its own. With SAME_KEY=1 the roster forks, but nobody recovers.
"""

import os
import shutil
import time
from pathlib import Path

from rig import Mine, archived, require, text, until, within
from rig.archives import CONTROL, command, own_cache, states
from rig.fleet import spread


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 8, gateways=[0, 7])
    kept, old, new, loot = mine.archives[7], folder / "old-roster", folder / "recovered", folder / "loot"
    mine.settings[7]["gateway"]["keep_days"] = 0
    text("roster", "spare", "--mine", mine.authority, "--out", folder / "spare")
    mine.install(*range(8))
    mine.settle()
    mine.stamp(5, *(f"reading {each}" for each in range(100)))
    until(lambda: len(archived(kept)) == 100, "the upload")
    text("segments", "mend", kept)
    shutil.copytree(mine.authority, folder / "copy")
    mine.cut(range(4), range(4, 8))
    if not CONTROL:
        text("roster", "place", "post-6", "by the fall", "--mine", mine.authority)
        mine.install(7)
        spread(mine, 4, 5, 6, 7)
    shutil.copy(mine.roster, old)

    new.mkdir(0o700)
    shutil.copy(mine.devices[0] / "roster", new)
    if os.environ.get("SAME_KEY") == "1":
        shutil.copytree(folder / "copy", new, dirs_exist_ok=True)
    else:
        text("--device", mine.devices[0], "roster", "recover", "--mine", new, "--spare", folder / "spare")
    text("--device", mine.devices[0], "roster", "revoke", "collector", "--mine", new)
    text("--device", mine.devices[0], "roster", "install", new / "roster")
    heard, revocation = mine.devices[7] / "roster.heard", (new / "roster").read_bytes()[-64:]
    has_heard = within(60, lambda: heard.exists() and revocation in heard.read_bytes())
    time.sleep(5)

    text("segments", "confirm", loot)
    done = command("mirror", loot, "--gateway", "127.0.2.8", "--relieve", "--key", mine.collector, "--roster", old)
    took = len(archived(loot))
    emptied = took and within(15, lambda: "here" not in states(kept))
    require(not took, f"the gateway has the revocation in roster.heard: {has_heard}. The revoked key took {took} "
                      f"stamps, and emptied the archive: {emptied}. {done.stdout}")
