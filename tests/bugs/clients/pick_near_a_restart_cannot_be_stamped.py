"""A recorder ties its digitizer every fifteen seconds or so. Between two ties the daemon is killed and comes back.
A tremor is picked just before that, while the device has its time, and stamped after the second tie.

Right (docs/instruments.md): "To stamp a pick, stamp both ends of `adc.span(k)`", and a capture of the same instant does
get its stamp. With CONTROL=1 the daemon runs on.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require

CONTROL = os.environ.get("CONTROL") == "1"
HOST, PERIOD_NS = 4, 10**6


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def case(folder: Path) -> None:
    def newest() -> tuple[int, meshtime.Span]:
        sample = (raw_ns() - began) // PERIOD_NS
        return sample, device.span_of(time.CLOCK_MONOTONIC_RAW, began + sample * PERIOD_NS, 5000)

    def faults(span: meshtime.Span) -> list[object]:
        outcomes = device.stamp_all([meshtime.Event.of(b"tremor", at=end) for end in span])
        return [each for each in outcomes if not (isinstance(each, meshtime.Stamp) and each.answer.interval)]

    mine = Mine(folder, 5, reach=4, voters=range(4))
    mine.settle()
    device, began = mine.client(HOST), raw_ns()
    adc = meshtime.SampleClock(device, 1000, 50)
    adc.tie(*newest())
    time.sleep(12)
    pick, captured = newest()
    time.sleep(0.5)
    if not CONTROL:
        mine.stop(HOST)
        mine.start(HOST)
        mine.settle()
    time.sleep(0.1)
    adc.tie(*newest())
    assert not faults(captured)
    failed = faults(span := adc.span(pick))
    require(not failed, f"the pick is dated {adc.answer(pick)}, but its span is at {span.earliest.counter_ns} ns "
                        f"of its start, and its stamps are {failed}")
