"""The authority's key is lost and recovered, and a new spare is made.
The old laptop turns up, and unparks a unit in the store.

The key is lost and recovered once more, and that unit is switched on.
`roster merge --trust-other-key` must heal the fork.
With CONTROL=1 the first spare is kept.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, at, change, goes, kinds, say, spread


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    mine.settle()
    change(mine, 0, "park", "post-6")
    spread(mine)
    time.sleep(3)
    mine.stop(6)
    spare = (mine.authority / "spare.key").rename(folder / "spare.key")
    laptop = Path(shutil.copytree(mine.authority, folder / "laptop"))

    def recover() -> None:
        shutil.rmtree(mine.authority)
        mine.authority.mkdir()
        shutil.copy(mine.devices[0] / "roster", mine.authority)
        change(mine, 0, "recover", "--spare", spare)

    recover()
    if not CONTROL:
        change(mine, 0, "spare", "--spare", spare, "--out", spare := folder / "new-spare.key")
    change(mine, 6, "park", "post-6", "--off", authority=laptop)
    recover()
    change(mine, 0, "park", "post-6", "--off")
    spread(mine)
    mine.start(6)
    until(lambda: "forked_roster" in kinds(mine, 0), "the gateway to hear of the fork")
    say("a GO during the fork:", goes(mine, 0, "post-1"))
    done = at(mine, 0, "roster", "merge", "--mine", mine.authority, "--trust-other-key")
    require(done.returncode == 0, f"the merge exits {done.returncode}: {done.stderr}")
