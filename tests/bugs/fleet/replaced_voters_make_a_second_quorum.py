"""A fall cuts off three of the four voters, which run on. The operator takes them for dead, and gives two of their
places to new units with `admit --replaces`. That side then gets feeds, and slews towards them.

Right: a seat counts on one side only, so all intervals of one era overlap. To refuse a replacement is right too.
With CONTROL=1, only one voter is replaced.
"""

import time
from pathlib import Path

from rig.units import CONTROL, add_spare, ask_to_join
from rig import BUILD, Bridge, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[4], anchors=[5, 6], voters=range(4))
    units = [add_spare(mine, [3, 4, 5, 6]), add_spare(mine, [3, 4, 5, 6, 7])]
    mine.start(*range(7))
    mine.settle()
    mine.cut(range(3), range(3, 9))
    for old, unit in enumerate(units[:1] if CONTROL else units):
        done = run(BUILD / "bin/meshtime", "--device", mine.devices[4], "roster", "admit", "--mine", mine.authority,
                   ask_to_join(mine, unit), "--replaces", f"post-{old}")
        print(done.stdout + done.stderr)
    with Bridge(mine.devices[5], 3 * 10**9), Bridge(mine.devices[6], 3 * 10**9):
        for _ in range(240):
            time.sleep(1)
            near = mine.client(3).now()
            far = mine.client(2).now()
            if near.interval and far.interval and near.era_name == far.era_name:
                apart = near.interval.earliest_ns - far.interval.latest_ns
                require(apart < 10**6, f"an answer of +-{far.interval.half_width_ns // 1000} us, {far.status.name}, is "
                        f"{apart // 1000} us before an earlier one of +-{near.interval.half_width_ns // 1000} us")
