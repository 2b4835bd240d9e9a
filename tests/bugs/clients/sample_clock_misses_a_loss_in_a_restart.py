"""A device is cut off, and its daemon is restarted, so it has no time. The digitizer loses two seconds of samples in
the restart. The recorder goes on tying ten times a second, by timestamps of the host's raw clock, which show the loss.

Right (docs/instruments.md): the number and span of a tie with no time "are still checked", and samples past the loss
have no answer. With CONTROL=1 the samples are lost a second after the restart.
"""

import contextlib
import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require

CONTROL = os.environ.get("CONTROL") == "1"
HOST, RATE_HZ, PERIOD_NS, LOST = 4, 1000, 10**6, 2000


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def case(folder: Path) -> None:
    def ties(count: int, lost: int) -> tuple[int, set[str]]:
        outcomes = set()
        for _ in range(count):
            time.sleep(0.1)
            sample = (raw_ns() - began) // PERIOD_NS - 1
            try:
                clock.tie(sample - lost, device.span_of(time.CLOCK_MONOTONIC_RAW, began + sample * PERIOD_NS, 5000))
                outcomes.add("taken")
            except meshtime.Error as error:
                outcomes.add(type(error).__name__)
        return sample - lost, outcomes

    mine = Mine(folder, 5, reach=4, voters=range(4))
    mine.settle()
    device, began = mine.client(HOST), raw_ns()
    clock = meshtime.SampleClock(device, RATE_HZ, 50)
    assert ties(20, 0)[1] == {"taken"}
    mine.cut([HOST], range(HOST))
    mine.stop(HOST)
    time.sleep(3)
    mine.start(HOST)
    time.sleep(6)
    if CONTROL:
        ties(10, 0)
        time.sleep(LOST / RATE_HZ)
    before = mine.client(0).now().interval
    number, outcomes = ties(5, LOST)
    print(outcomes)
    with contextlib.suppress(meshtime.Error):
        answer = clock.answer(number)
        early_ns = before.earliest_ns - answer.interval.latest_ns if answer.interval else 0
        require(early_ns <= 0, f"after a loss in a restart the ties are only {outcomes}, and the last one's own sample "
                               f"is {answer}, over {early_ns / 1e9:.1f} s early")
