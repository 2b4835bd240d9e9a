"""All daemons of a mine with rated chips are stopped. Each host's date and chip are set ten minutes forward, as
`timedatectl` does, and the daemons are started. That reads just like a pause behind a corrected date.

Right: the time comes back as after any restart, and the feeds make it tight. With CONTROL=1 nothing is set.
"""

import signal
import time
from pathlib import Path

from rig import NtpServer, require, within
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us, misses_by

SIZE, STEP_S = 5, 600


def case(folder: Path, feeds: bool = True) -> None:
    step_s = 0
    fit_chip(lambda: time.time() + step_s)
    mine = Guests(folder, SIZE, reach=SIZE - 1, anchors=[0, 1] * feeds, init=["--calendar", "battery"])

    def all_have(wanted: str) -> bool:
        time.sleep(1)
        return all(mine.json(number, "now")[wanted] for number in range(SIZE))

    with NtpServer() as first, NtpServer() as second:
        for number, server in enumerate((first, second) * feeds):
            mine.feed(number, server)
        mine.await_anchor() if feeds else mine.settle()
        time.sleep(10)
        mine.stop(how=signal.SIGTERM)
        step_s = 0 if CONTROL else STEP_S
        for number in range(SIZE):
            mine.set_clocks(number, ahead=step_s * 10**9)
        time.sleep(2)
        mine.start()
        require(within(120, lambda: all_have("time_ns")), f"no time for two minutes: {mine.json(0, 'now')['reason']}")
        if feeds:
            require(within(120, lambda: all_have("anchored")), f"the mine is not anchored: {mine.json(0, 'now')}")
            after = mine.timed_stamp(3, "after")
            require(not misses_by(after) and half_width_us(after) < 100_000, f"the feeds have not mended it: {after}")
