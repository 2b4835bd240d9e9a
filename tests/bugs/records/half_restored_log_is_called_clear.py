"""A fall cuts a heading off, and a sensor there makes 400 stamps with three copies each. It then starts on an empty
store that has room for only the newest of them, and the way is cleared. With HOW=slow it has room for all, but each
sync takes 0.2 s, and it is destroyed while its log is still coming back.

"If it falls silent, or its disk ... is too full to take its log back, they send the rest on." Right: the stamps get
beyond a fall, or are reported as exposed. With CONTROL=1 the sensor stays off.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import fill, must, require, within
from rig.sites import CONTROL, Site

DEVICES = 28
FALL = range(20)
COUNT = 400
SLOW = os.environ.get("HOW") == "slow"


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, reach=2, disks_mb={0: 32})
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    mine.cut(range(10), range(10, DEVICES))
    stamps = [mine.client(0).stamp(meshtime.Event.of(os.urandom(200), carry=True)) for _ in range(COUNT)]
    assert all(stamp.copies == 3 for stamp in stamps)
    mine.stop(0)
    mine.wipe(0)
    if SLOW:
        must("cc", "-shared", "-fPIC", "-o", folder / "slow.so", Path(__file__).with_name("_slow_disk.c"))
        (folder / "slow").write_bytes(bytes(200))
    else:
        filler = fill(mine.devices[0])
        os.truncate(filler, filler.stat().st_size - (600 << 10))
    if not CONTROL:
        mine.launch(0, *["env", f"LD_PRELOAD={folder}/slow.so", f"SLOW_WHILE={folder}/slow"] * SLOW)
        time.sleep(35)
        back = mine.records(0)["restored"]
        print(back, "entries are back")
        assert 0 < back < COUNT
        if SLOW:
            mine.stop(0)
    mine.heal()

    def within_a_fall() -> list[meshtime.Stamp]:
        time.sleep(10)
        return [stamp for stamp in stamps[::10] if max(mine.holders(stamp)) in FALL]

    within(200, lambda: not within_a_fall())
    exposed = {number: mine.records(number)["exposed"] for number in range(3) if number in mine.running}
    mine.stop(*(number for number in FALL if number in mine.running))
    lost = sum(not mine.holders(stamp) for stamp in stamps)
    require(not lost, f"200 s after the heal, a fall on 20 devices took {lost} of {COUNT} stamps. The sensor and its "
                      f"holders had reported {exposed} as exposed")
