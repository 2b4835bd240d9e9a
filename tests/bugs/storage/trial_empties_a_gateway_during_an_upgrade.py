"""A mine is upgraded from 0.7 a host at a time. Its mirror is down for a while, and somebody tries the mirror with a
scratch folder. If the trial is told to run `segments confirm`, he does so, once. Then he throws the folder away.

UPGRADED names the host that runs 0.8 by then: `mirror`, the default, or `gateway`.

Right (docs/archive.md): "A gateway waits up to 30 more days for any mirror that began earlier ... so a trial cannot
empty it". With CONTROL=1 both run 0.8, and with UPGRADED=none both run 0.7.
"""

import os
import shutil
import time
from pathlib import Path

from _days import a_day, stamps_of
from rig import BUILD, Mine, must, require, run, until, within
from rig.archives import CONTROL, GATEWAY, own_cache, states
from rig.old_release import released, use

UPGRADED = "mirror gateway" if CONTROL else os.environ.get("UPGRADED", "mirror")


def case(folder: Path) -> None:
    own_cache(folder)
    use(old := released("0.7"))
    mine, real, scratch = Mine(folder, 4, gateways=[0]), folder / "real", folder / "scratch"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    program = old / "bin/meshtime"

    def relieve(archive: Path) -> str:
        done = run(program, "mirror", archive, "--key", mine.collector, "--roster", mine.roster, "--gateway", GATEWAY,
                   "--relieve")
        return done.stdout + done.stderr

    def is_emptied() -> bool:
        return within(8, lambda: "here" not in states(mine.archives[0]))

    mine.settle()
    a_day(mine, "monday")
    until(lambda: relieve(real) and is_emptied(), "the relief by 0.7")
    if "mirror" in UPGRADED:
        program = BUILD / "bin/meshtime"
    if "gateway" in UPGRADED:
        mine.stop(0)
        use(BUILD)
        mine.start(0)
        mine.settle()
    relieve(real)
    time.sleep(2)

    a_day(mine, "tuesday")
    if "is not confirmed" in (said := relieve(scratch)):
        must(program, "segments", "confirm", scratch)
        said += "(It is confirmed.)\n" + relieve(scratch)
    emptied = is_emptied()
    shutil.rmtree(scratch)
    later = relieve(real)
    has = stamps_of("tuesday", real)
    require(not emptied and has == 100,
            f"the trial said: {said}The mine's mirror has {has} of that day's 100 stamps, and says: {later}")
