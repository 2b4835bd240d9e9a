"""A tunnel of 14 loses its quorum, as most of its voters die. Two of the dead are near the gateway, and leave it and
two others joined to the other seven by one link. The operator starts a new era at the gateway, as `status` advises.

Right: the seven get the time back, as in 0.7, or the command refuses and says that they answer from outside its group.
With CONTROL=1 it is started among the seven.
"""

import time
from pathlib import Path

from rig import Mine, ask, require, status, until, within
from rig.fleet import CONTROL, at

NEAR, DEAD, FAR = (0, 1, 2), (3, 4, 12, 13), tuple(range(5, 12))


def case(folder: Path) -> None:
    mine = Mine(folder, 14, reach=3, gateways=[0], voters=(2, 3, 4, 5, 8, 12, 13))
    mine.settle()
    mine.stop(*DEAD)
    until(lambda: time.sleep(1) or "new-era" in (status(mine.devices[0])["advice"] or ""), "the advice")
    done = at(mine, 8 if CONTROL else 0, "roster", "new-era", "--mine", mine.authority)
    if done.returncode != 0:
        return require("group" in done.stderr, done.stderr)
    until(lambda: time.sleep(1) or mine.client(8).now().era == 1, "the era")
    has_time = within(130, lambda: mine.synchronized(*FAR))
    now = status(mine.devices[8])
    require(has_time, f"the era's voters are {ask('roster', 'show', mine.roster)['voters']}, and the seven are "
                      f"{now['status']}: {now['reason']}. The command said: {done.stdout}{done.stderr}")
