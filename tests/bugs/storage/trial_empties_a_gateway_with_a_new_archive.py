"""The mine's mirror has relieved its gateway for some time, and is off for a while. The gateway's archive is lost and
begun again. Somebody tries `mirror --relieve` with another collector's key into a scratch folder, and deletes that.

Right (docs/archive.md, Retention): only the first key may relieve, and "a trial cannot empty it".
With CONTROL=1 the gateway keeps its archive.
"""

import json
import shutil
from pathlib import Path
from typing import Any

from _days import a_day, stamps_of
from rig import Mine, confirmed, require, until, within
from rig.archives import CONTROL, GATEWAY, command, own_cache, states
from rig.histories import enrol


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    enrol(mine.authority, folder / "laptop")
    mine.install(*range(4))

    def relieve(archive: str, key: Path) -> Any:
        return json.loads(command("--json", "mirror", confirmed(folder / archive), "--key", key, "--roster",
                                  mine.roster,
                                  "--gateway", GATEWAY, "--relieve").stdout)

    def is_emptied() -> bool:
        return within(15, lambda: "here" not in states(mine.archives[0]))

    mine.settle()
    a_day(mine, "monday")
    until(lambda: relieve("all", mine.collector) and is_emptied(), "the first relief")
    if not CONTROL:
        mine.stop(0)
        shutil.rmtree(mine.archives[0])
        mine.start(0)
    a_day(mine, "tuesday")
    until((mine.archives[0] / "segments/keep-days").exists, "the setting")
    said = relieve("scratch", folder / "laptop")["remarks"]
    is_emptied()
    shutil.rmtree(folder / "scratch")
    later = relieve("all", mine.collector)
    has = stamps_of("tuesday", folder / "all")
    require(has == 100, f"the trial remarks {said}, and the gateway gives its records up. The mine's mirror has {has} "
                        f"of that day's 100 stamps: {later['lacking']}, {later['remarks']}")
