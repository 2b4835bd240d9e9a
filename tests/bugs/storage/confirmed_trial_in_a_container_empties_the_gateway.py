"""The mine's mirror runs in a container, and is down for a while. Somebody tries the same image with a scratch volume.
If the trial is told to run `segments confirm`, he does so, once. Then he throws the volume away.

Right (docs/archive.md): "A gateway waits up to 30 more days for any mirror that began earlier ... so a trial cannot
empty it". With CONTROL=1 the trial's volume has another path. The same holds for a trial on a copy of the mine's
archive. A second confirmation says that it is no trial, and the gateway is then relieved.
"""

import shutil
import time
from pathlib import Path

from _days import a_day, stamps_of
from rig import Mine, must, require, text, until, within
from rig.archives import CONTROL, GATEWAY, command, own_cache, states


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

    def is_emptied() -> bool:
        return "here" not in states(mine.archives[0])

    mine.settle()
    until((mine.archives[0] / "segments/keep-days").exists, "the setting")
    relieve(real)
    time.sleep(2)
    for day, is_a_copy in enumerate((False, True), start=1):
        a_day(mine, f"gas {day}")
        if is_a_copy:
            must("cp", "-a", real, scratch)
        trial = relieve(scratch, "trial" if CONTROL else "data")
        within(20, is_emptied)
        shutil.rmtree(scratch)
        later = relieve(real)
        has = stamps_of(f"gas {day}", real / "archive")
        require(has == 100, f"the trial said: {trial}The mine's mirror has {has} of 100 stamps, and says: {later}")
        require(within(20, is_emptied), f"the mine's mirror no longer relieves the gateway: {later}")

    a_day(mine, "dust")
    said = relieve(scratch) + relieve(scratch)
    require(within(20, is_emptied), f"a new archive that is confirmed twice relieves no gateway: {said}")
