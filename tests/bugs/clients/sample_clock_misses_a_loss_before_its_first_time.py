"""A recorder starts with its device, before the mine has a time, and ties ten times a second. One digitizer loses two
seconds of samples meanwhile, and another is reset. When the time has come, the recorder dates the samples that it has.

Right (docs/instruments.md): the number and span of a tie with no time "are still checked", so no sample is dated across
the loss or the reset. With CONTROL=1 the mine has its time before the first tie.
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
    def span(sample: int) -> meshtime.Span:
        return device.span_of(time.CLOCK_MONOTONIC_RAW, began + sample * PERIOD_NS, 5000)

    def tie(name: str, number: int, sample: int) -> None:
        time.sleep(max(began + (sample + 1) * PERIOD_NS - raw_ns(), 0) / 1e9)
        try:
            clocks[name].tie(number, span(sample))
            outcomes[name].add("taken")
        except meshtime.Error as error:
            outcomes[name].add(type(error).__name__)

    mine = Mine(folder, 5, reach=4, voters=range(4))
    if CONTROL:
        mine.settle()
    else:
        mine.start(HOST)
    device = mine.client(HOST)
    clocks = {name: meshtime.SampleClock(device, RATE_HZ, 50) for name in ("loss", "reset")}
    outcomes: dict[str, set[str]] = {name: set() for name in clocks}
    time.sleep(1)
    began = raw_ns()
    behind = {"loss": LOST, "reset": 1000 + LOST}
    for sample in (*range(0, 1000, 100), *range(1000 + LOST, 2000 + LOST, 100)):
        for name in clocks:
            tie(name, sample if sample < 1000 else sample - behind[name], sample)
    mine.start()
    mine.settle()
    time.sleep(1)
    sample, wrong = (raw_ns() - began) // PERIOD_NS, []
    for name, clock in clocks.items():
        tie(name, sample - behind[name], sample)
        print(name, outcomes[name])
        with contextlib.suppress(meshtime.Error):
            # Sample 500 was tied by this very span, before the fault.
            said, true = clock.answer(500).interval, device.answer_over(span(sample)).interval
            elapsed_ns = (sample - 500) * PERIOD_NS
            if said and (late_ns := said.earliest_ns - (true.latest_ns - elapsed_ns * 0.999)) > 0:
                wrong.append(f"a sample from before the {name} is dated {late_ns / 1e9:.1f} s late, within "
                             f"{(said.latest_ns - said.earliest_ns) / 2e6:.0f} ms, and its ties were only "
                             f"{' and '.join(sorted(outcomes[name]))}")
    require(not wrong, "; ".join(wrong))
