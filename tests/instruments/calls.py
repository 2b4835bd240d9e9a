"""Timestamps, ties and deadlines on real daemons, whose feeds make the host's raw clock true time."""

import copy
import random
import time
from collections.abc import Callable
from pathlib import Path

import meshtime
from feeds import true_posix_ns
from rig import BUILD, Bridge, Mine, must, require, until

RAW = time.CLOCK_MONOTONIC_RAW


def raw_ns() -> int:
    return time.clock_gettime_ns(RAW)


def refused(kind: type[Exception], cause: str, call: Callable[[], object]) -> None:
    try:
        call()
    except kind as error:
        return require(cause in str(error), f"it says '{error}', and not '{cause}'")
    require(False, f"nothing says '{cause}'")


def holds(answer: meshtime.Answer, first_raw: int, last_raw: int) -> bool:
    utc = answer.utc_interval
    return utc is not None and utc.earliest_ns <= true_posix_ns(last_raw) and true_posix_ns(first_raw) <= utc.latest_ns


def check_timestamps(device: meshtime.Client) -> None:
    draw = random.Random(1)
    for clock in (RAW, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_REALTIME) * 25:
        before, first, timestamp, last, after = (device.capture(), raw_ns(), time.clock_gettime_ns(clock), raw_ns(),
                                                 device.capture())
        time.sleep(draw.uniform(0, 0.02))
        error = draw.choice((0, 5000, 10**6))
        span = device.span_of(clock, timestamp + draw.randint(-error, error), error)
        require(span.earliest <= after and before <= span.latest, f"clock {clock}: {span} misses {before}")
        require(holds(device.answer_over(span), first, last), f"clock {clock}: the answer misses true time")
    ends = device.stamp_all([meshtime.Event.of(b"pick", at=end) for end in span])
    require([isinstance(end, meshtime.Stamp) and end.answer.moment for end in ends] == list(span), f"it gave {ends}")
    refused(meshtime.BadInput, "in the future", lambda: device.span_of(RAW, time.time_ns(), 0))
    refused(meshtime.BadInput, "must be CLOCK_", lambda: device.span_of(time.CLOCK_THREAD_CPUTIME_ID, 1, 0))
    refused(meshtime.BadInput, "error must be", lambda: device.span_of(RAW, raw_ns(), -1))
    refused(meshtime.Refused, "before the daemon started", lambda: device.span_of(RAW, 1, 0))
    refused(meshtime.Refused, "before this client", lambda: device.span_of(time.CLOCK_REALTIME, raw_ns(), 0))


def check_ties(device: meshtime.Client, other: meshtime.Client) -> None:
    adc, began = meshtime.SampleClock(device, 1000, 50), raw_ns() - 2 * 10**9
    refused(meshtime.Refused, "no sample has been tied", lambda: adc.answer(0))
    theirs = other.span_of(RAW, began, 0)
    refused(meshtime.Refused, "another device's", lambda: adc.tie(0, theirs))
    ours = device.span_of(RAW, began, 0)
    refused(meshtime.BadInput, "different devices", lambda: adc.tie(0, meshtime.Span(ours.earliest, theirs.latest)))
    adc.tie(0, ours)
    adc.tie(1000, device.span_of(RAW, began + 10**9, 1000))
    for sample in (-10**7, -1, 0, 333, 1000, 1500, 10**7):
        require(holds(adc.answer(sample), *[began + sample * 10**6] * 2), f"sample {sample} is misdated")
    pick = adc.span(333)
    require(pick.earliest.counter_ns <= ours.earliest.counter_ns + 333 * 10**6 <= pick.latest.counter_ns, f"{pick}")
    refused(meshtime.BadInput, "in order", lambda: adc.tie(0, ours))
    refused(meshtime.BadInput, "contradicts the clock's rating",
            lambda: adc.tie(1999, device.span_of(RAW, began + 2 * 10**9, 1000)))
    refused(meshtime.Refused, "contradicted", lambda: adc.answer(1500))
    refused(meshtime.BadInput, "rate must be", lambda: meshtime.SampleClock(device, float("nan"), 50))
    refused(TypeError, "cannot be copied", lambda: copy.copy(adc))


def check_deadlines(device: meshtime.Client) -> None:
    for lead_s in (0.5, 1.5, 5, 59):
        deadline = device.counter_at((device.now().time_ns or 0) + int((lead_s + 0.5) * 1e9))
        assert deadline.raw_ns
        require(holds(deadline.answer, deadline.raw_ns, deadline.raw_ns), f"a deadline {lead_s} s ahead is wrong")
        require(deadline.late.earliest_ns <= 0 <= deadline.late.latest_ns, f"it aims beside the time: {deadline}")
    now = device.now().time_ns or 0
    refused(meshtime.BadInput, "at most 60 s ahead", lambda: device.counter_at(now + 3600 * 10**9))
    refused(meshtime.BadInput, "at most 60 s ahead", lambda: device.counter_at(2**63 - 1))
    refused(meshtime.Refused, "has passed", lambda: device.counter_at(-2**63))
    refused(meshtime.Refused, "not in that group", lambda: device.counter_at(now + 30 * 10**9, group=1))


def case(folder: Path) -> None:
    mine = Mine(folder, 5, anchors=[0, 1, 2])
    mine.start()
    device = mine.client(4)
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: device.now().anchored, "an anchored mine")
        time.sleep(3)
        check_timestamps(device)
        check_ties(device, mine.client(3))
        check_deadlines(device)
        require("sample 3000 " in must(BUILD / "examples/example_digitizer", mine.devices[4]), "the example fails")
        taken, boot = raw_ns(), device.capture().boot
        mine.stop(4)
        mine.start(4)
        until(lambda: device.capture().boot != boot, "the next start")
        require(device.span_of(RAW, taken, 0).earliest.boot == boot, "a timestamp does not outlast a restart")
