"""A mine has grown from its four voters to nine devices. Three of the voters' disks are full, so `reseat` moves their
seats to the new part. A collapse then cuts the three off, and their daemons restart. The new part gets feeds, and
slews towards them.

Right: only the new part has a quorum, so all mine-wide intervals overlap.
With CONTROL=1, the three disks have room, and the seats are moved all the same.
"""

import os
import time
from pathlib import Path

from rig import BUILD, Bridge, Mine, require, run
from rig.full_disks import enrol_more, use_up

OLD, NEW = range(3), range(3, 9)


def case(folder: Path) -> None:
    mine = Mine(folder, 9, reach=4, anchors=[7, 8], voters=range(4), disks_mb=dict.fromkeys(OLD, 32))
    mine.settle()
    if os.environ.get("CONTROL") != "1":
        for number in OLD:
            use_up(mine, number)
    enrol_more(mine)
    done = run(BUILD / "bin/meshtime", "roster", "reseat", "--mine", mine.authority, "--device", mine.devices[7],
               *(f"--alive=post-{number}" for number in range(7)), timeout_s=600)
    assert done.returncode == 0, done
    for first in (2, 3):
        done = run(BUILD / "bin/meshtime", "roster", "reseat", "--mine", mine.authority, "--device", mine.devices[7],
                   *(f"--alive=post-{number}" for number in range(first, 7)), timeout_s=600)
        assert done.returncode == 0, done
    print(done.stdout)
    mine.cut(OLD, NEW)
    mine.stop(*OLD)
    mine.start(*OLD)
    with Bridge(mine.devices[7], 3 * 10**9), Bridge(mine.devices[8], 3 * 10**9):
        for _ in range(180):
            time.sleep(1)
            new = mine.client(5).now()
            old = mine.client(1).now()
            if old.interval and new.interval and old.era_name == new.era_name:
                apart = new.interval.earliest_ns - old.interval.latest_ns
                require(apart < 10**6, f"an answer of +-{old.interval.half_width_ns // 1000} us, {old.status.name}, is "
                        f"{apart // 1000} us before an earlier one of +-{new.interval.half_width_ns // 1000} us")
