"""Both ends of a span of 50 ms are stamped in one batch, with readings of 200 bytes between them. So the entry of
the first ends for its size, with under 64 stamps. Neither record alone proves a shot, though both together do.

With CONTROL=1 there are four readings, so that one entry holds both ends.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import CONTROL, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    device = mine.client(1)

    def shots(*stamps: meshtime.Stamp, within_us: int = 40_000) -> str:
        for stamp in stamps:
            (folder / stamp.id).write_bytes(stamp.record)
        assert stamps[0].answer.interval
        return meshtime_run("shots", *(folder / each.id for each in stamps), "--roster", mine.roster, "--controllers",
                            1, "--at", sum(stamps[0].answer.interval) // 2, "--within-us", within_us).stdout

    # The second batch also takes more than one request to the daemon.
    for count in (4,) if CONTROL else (40, 100):
        first = device.capture()
        time.sleep(0.1)
        ends = [meshtime.Event.of(b"shot %d" % count, at=each)
                for each in (first, meshtime.Moment(first.counter_ns + 50_000_000, first.boot))]
        readings = [meshtime.Event.of(os.urandom(200), at=first, carry=True) for _ in range(count)]
        begun, *_, lone, ended = device.stamp_all([ends[0], *readings, ends[1]])
        for name, stamp in (("first", begun), ("second", ended)):
            require(shots(stamp).startswith("NOT PROVEN"), f"the {name} end alone proves the shot: {shots(stamp)}")
        require(shots(begun, ended, within_us=60_000).startswith("PROVEN"), "both ends prove nothing")
        require(shots(lone).startswith("PROVEN"), f"a shot of one stamp is refused: {shots(lone)}")
