"""Two devices side by side die, of which one was a voter. One radio link still crosses the gap, which is too few for
the time. The near side keeps its quorum and its time. As the manual says when voters have died, the operator runs
`roster reseat` there.

Right (docs/roster.md, Moving the seats): the mine keeps its time. Nor may a new era on the far side take it.
With CONTROL=1 no link crosses the gap.
"""

import time
from pathlib import Path

from rig import Mine, ask, require, status, within
from rig.fleet import CONTROL, at

NEAR, DEAD, FAR = (0, 1, 2, 3), (4, 5), (6, 7, 8, 9)


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=3, gateways=[0], voters=range(5))
    mine.settle()
    mine.stop(*DEAD)
    if CONTROL:
        mine.cut(NEAR, FAR)
    time.sleep(55)
    assert within(30, lambda: mine.synchronized(*NEAR)), "the near side has no time to lose"
    far = None if CONTROL else at(mine, FAR[-1], "roster", "new-era", "--mine", mine.authority)
    require(not far or "outside this device's group" in far.stderr, f"the far side begins an era: {far}")
    done = at(mine, 0, "roster", "reseat", "--mine", mine.authority, "--timeout-s", 70)
    print(done.stdout, done.stderr)
    lost = not within(15, lambda: mine.synchronized(*NEAR))
    shown, now = ask("roster", "show", mine.roster), status(mine.devices[0])
    require(done.returncode == 0 and not lost,
            f"`reseat` exits {done.returncode}: {done.stderr.strip()}. The voters are now {shown['voters']}, and the "
            f"near side is in {now['status']}: {now['reason']}")
