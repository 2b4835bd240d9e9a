"""Two copies of the authority each begin an era 1 during a cut, an hour apart. Neither's time passes for the other."""

import shutil
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import meshtime
from rig import Mine, require, text, until

HOUR_NS = 3600 * 10**9


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=4)
    mine.settle()
    mine.cut(range(5), range(5, 10))
    copy = shutil.copytree(mine.authority, folder / "copy")
    time.sleep(10)
    text("--device", mine.devices[2], "roster", "new-era", "--mine", mine.authority)
    fast = (datetime.now(timezone.utc) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
    text("--device", mine.devices[7], "roster", "new-era", "--mine", copy, "--date", fast)
    clients = [mine.client(number) for number in range(10)]
    until(lambda: all(each.now().era == 1 for each in clients) and mine.synchronized(), "two new eras")
    mine.heal()
    for _ in range(60):
        ahead = [each.now() for each in clients[5:]]
        behind = [each.now() for each in clients[:5]]
        require(not any(later.surely_before(earlier) for later in behind for earlier in ahead),
                "a later answer is surely before an earlier one")
        require(len({each.era_name for each in ahead + behind}) == 2, "the sides do not each have one name")
        require(all(late.time_ns and early.time_ns and late.time_ns - early.time_ns > HOUR_NS // 2
                    for late, early in zip(ahead, behind)), "a device has lost its own era's time")
        time.sleep(1)
    # Its holders are now all in the other era, and must not seem to contradict it.
    mine.cut([4], range(4))
    stamp, = mine.stamp(4, "at the border")
    require(stamp.copies >= 3 and meshtime.verify(stamp, mine.roster)["verified"], "a sound stamp is refused")
