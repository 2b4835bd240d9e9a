"""A device whose counter jumps is flagged. Behind a fall, it then makes a stamp that is 10 s early."""

import time
from collections.abc import Callable, Collection
from pathlib import Path

from rig import Bridge, status, until
from rig.hosts import Guests, misses_by

SIZE, SENSOR = 7, 6


def false_stamp(folder: Path, gateways: Collection[int] = (),
                beforehand: Callable[[Guests], None] = lambda mine: None) -> tuple[Guests, str]:
    """Gives the stopped mine, and the id of `all clear.record`, which truly came 5 s after `gas.record`."""
    mine = Guests(folder, SIZE, reach=6, anchors=range(3), gateways=gateways)
    mine.survey()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.await_anchor()
        time.sleep(30)
        beforehand(mine)
        lost = 0
        while "bad_clock" not in str(status(mine.devices[3], "neighbours")):
            assert lost < 10**9, "it is not flagged"
            mine.set_clocks(SENSOR, lost=(lost := lost + 5_000_000))
            time.sleep(1)
        time.sleep(5)
        until(lambda: mine.json(SENSOR, "now")["anchored"], "its time")
        mine.cut([SENSOR], range(SENSOR))
        with mine.paused(SENSOR):
            began = time.time_ns()
            time.sleep(5)
            mine.timed_stamp(3, "gas")
            time.sleep(5)
            mine.set_clocks(SENSOR, lost=lost + time.time_ns() - began)
        stamp = mine.timed_stamp(SENSOR, "all clear")
        assert misses_by(stamp) > 5, stamp
        mine.stop()
    return mine, stamp["id"]
