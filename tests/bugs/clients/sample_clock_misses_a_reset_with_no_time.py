"""While its device is cut off and has no time, one digitizer loses two seconds of samples, and another is reset and
counts from 0. Each is then tied, by a span of the same start as all its earlier ties.

Right (docs/instruments.md): such a tie is bad input, and later samples have no answer. With CONTROL=1 there is no cut.
"""

import contextlib
import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require, until

CONTROL = os.environ.get("CONTROL") == "1"
HOST, RATE_HZ, PERIOD_NS = 4, 1000, 10**6


def case(folder: Path) -> None:
    def raw_ns() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)

    def tie(clock: meshtime.SampleClock, sample: int, taken_ns: int) -> str:
        try:
            clock.tie(sample, device.span_of(time.CLOCK_MONOTONIC_RAW, taken_ns, 5000))
        except meshtime.Error as error:
            return type(error).__name__
        return "taken"

    mine = Mine(folder, 5, reach=4, voters=range(4))
    mine.settle()
    device, began = mine.client(HOST), raw_ns()
    lossy, reset = (meshtime.SampleClock(device, RATE_HZ, 50) for _ in range(2))
    time.sleep(2)
    for clock in (lossy, reset):
        assert [tie(clock, sample, began + sample * PERIOD_NS) for sample in (0, 1000)] == ["taken"] * 2
    if not CONTROL:
        mine.cut([HOST], range(HOST))
        until(lambda: not (device.now().interval or device.now().group_interval), "the loss of its time")
    time.sleep(3)
    sample, wrong = (raw_ns() - began) // PERIOD_NS - 1, []
    before = mine.client(0).now().interval
    for name, clock, number in (("after a loss", lossy, sample - 2000), ("after a reset", reset, 100)):
        outcome = tie(clock, number, began + sample * PERIOD_NS)
        with contextlib.suppress(meshtime.Error):
            answer = clock.answer(number)
            if answer.interval and (early := before.earliest_ns - answer.interval.latest_ns) > 10**9:
                wrong.append(f"{name} the tie is {outcome}, and its own sample is {answer}, {early / 1e9:.1f} s early")
    require(not wrong, "; ".join(wrong))
