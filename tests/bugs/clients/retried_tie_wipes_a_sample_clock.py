"""A recorder ties a sound digitizer ten times a second. Its daemon crashes and is restarted, and a tie fails on each
side of that. Once the time is back, the recorder repeats both, in order.

Right (meshtime.h): a tie that got no time costs nothing, and "the other ties cover the gap". Each of these is of a
later sample than the last that was taken, and fits the rating. With CONTROL=1 they are not repeated.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require

CONTROL = os.environ.get("CONTROL") == "1"
HOST, RATE_HZ, PERIOD_NS, PICK = 4, 1000, 10**6, 1000


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def case(folder: Path) -> None:
    def newest() -> tuple[int, meshtime.Span]:
        time.sleep(0.1)
        sample = (raw_ns() - began) // PERIOD_NS - 1
        return sample, device.span_of(time.CLOCK_MONOTONIC_RAW, began + sample * PERIOD_NS, 5000)

    def tie(sample: int, span: meshtime.Span) -> str:
        try:
            clock.tie(sample, span, timeout_s=1)
        except meshtime.Error as error:
            return type(error).__name__
        return "taken"

    mine = Mine(folder, 5, reach=4, voters=range(4))
    mine.settle()
    device, began = mine.client(HOST), raw_ns()
    clock = meshtime.SampleClock(device, RATE_HZ, 50)
    assert all(tie(*newest()) == "taken" for _ in range(20))
    before, last_of_old = clock.answer(PICK), newest()
    mine.cut([HOST], range(HOST))  # So that the new daemon has no time yet, however slow this host is.
    mine.stop(HOST)
    assert tie(*last_of_old) == "Unreachable"
    mine.start(HOST)
    while (first_of_new := newest())[1].earliest.boot == last_of_old[1].earliest.boot:
        pass
    assert tie(*first_of_new) == "Refused"
    mine.heal()
    mine.settle()
    repeated = [] if CONTROL else [tie(*last_of_old), tie(*first_of_new)]
    time.sleep(1)
    assert all(tie(*newest()) == "taken" for _ in range(5))
    try:
        clock.answer(PICK)
    except meshtime.Refused as refusal:
        require(False, f"sound ties that are repeated cost all earlier samples their time. They are {repeated}, and a "
                       f"sample that was {before} now gets {str(refusal)!r}")
    require("BadInput" not in repeated, f"the ties are {repeated}")
