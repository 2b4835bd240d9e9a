"""The mine's mirror runs in a container, and is down for a while. Somebody tries the same image with a scratch volume.
If the trial is told to run `segments confirm`, he does so, once. Then he throws the volume away.

Right (docs/archive.md): "A gateway waits up to 30 more days for any mirror that began earlier ... so a trial cannot
empty it". With CONTROL=1 the trial's volume has another path.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, archived, must, require, text, until, within
from rig.archives import CONTROL, GATEWAY, command, own_cache, states, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, real, scratch = Mine(folder, 4, gateways=[0]), folder / "real", folder / "scratch"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}

    def relieve(volume: Path, inside: str = "data") -> str:
        for each in (volume, folder / inside):
            each.mkdir(exist_ok=True)
        must("mount", "--bind", volume, folder / inside)
        words = ("mirror", folder / inside / "archive", "--key", mine.collector, "--roster", mine.roster,
                 "--gateway", GATEWAY, "--relieve")
        if "segments confirm" in (said := command(*words).stdout):
            text("segments", "confirm", folder / inside / "archive")
            said += "(It is confirmed.)\n" + command(*words).stdout
        must("umount", folder / inside)
        return said

    mine.settle()
    until((mine.archives[0] / "segments/keep-days").exists, "the setting")
    relieve(real)
    time.sleep(2)
    mine.stamp(2, *(f"gas {each}" for each in range(99)))
    uploaded(mine, "gas")
    text("segments", "mend", mine.archives[0])
    trial = relieve(scratch, "trial" if CONTROL else "data")
    within(20, lambda: "retired" in states(mine.archives[0]))
    shutil.rmtree(scratch)
    later = relieve(real)
    has = len(archived(real / "archive"))
    require(has == 100, f"the trial said: {trial}The mine's mirror has {has} of 100 stamps, and says: {later}")
