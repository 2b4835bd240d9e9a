"""A fall cuts the radio between two gateways, and leaves their cable. A collector's key is stolen, and is revoked at
the first. The cable carries that update to the second, which then loses the first too, and starts again.

Right: it gives that key nothing, by its outlet or its socket. With CONTROL=1 there is no fall.
"""

from pathlib import Path

from rig import Mine, archived, confirmed, require, text, until, within
from rig.archives import CONTROL, command, own_cache


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 8, gateways=[0, 7])
    kept, stolen = mine.archives[7], folder / "stolen-roster"
    mine.settings[7]["gateway"]["keep_days"] = 0
    mine.settle()
    mine.stamp(5, *(f"reading {each}" for each in range(100)))
    until(lambda: len(archived(kept)) == 100, "the upload")
    text("segments", "mend", kept)
    stolen.write_bytes(mine.roster.read_bytes())
    if not CONTROL:
        mine.cut(range(4), range(4, 8))
    text("roster", "revoke", "--mine", mine.authority, "collector")
    mine.install(0)
    within(60, lambda: CONTROL or (mine.devices[7] / "roster.heard").exists())
    until(lambda: not CONTROL or "roster version 2" in mine.log(7), "the update")

    def require_nothing(loot: Path) -> None:
        trust = ("--key", mine.collector, "--roster", stolen)
        for words in (("mirror", confirmed(loot), "--gateway", "127.0.2.8", "--relieve"),
                      ("collect", loot, mine.devices[7])):
            done = command(*words, *trust)
            require(not archived(loot), f"the revoked key's {words[0]} took {len(archived(loot))} stamps")
            require("collector" in done.stdout + done.stderr, f"it is not told why: {done.stdout}{done.stderr}")

    require_nothing(folder / "loot")
    mine.stop(0, 7)
    mine.start(7)
    require_nothing(folder / "loot-after-a-restart")
