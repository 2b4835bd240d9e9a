"""In Python, `late` includes any wait for another thread, also when two of them compute."""

import random
import threading
import time
from pathlib import Path

from rig import Mine, require, until

LIMIT_NS = 200_000
FAR_NS = 3_000_000
RAW = time.CLOCK_MONOTONIC_RAW  # Asking the device would give the interpreter up.


def compute(done: threading.Event) -> None:
    while not done.is_set():
        pass


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    device = mine.client(0)
    origin = min(-device.now().moment.counter_ns + time.clock_gettime_ns(RAW) for _ in range(100))

    def shoot() -> tuple[int, int]:
        """How long after its reading the call returned, and `late`."""
        woke = device.sleep_until((device.now().time_ns or 0) + random.randint(50, 70) * 1_000_000)
        return time.clock_gettime_ns(RAW) - origin - woke.answer.moment.counter_ns, woke.late.latest_ns

    until(lambda: (span := device.now().interval) and span.latest_ns - span.earliest_ns < LIMIT_NS, "a tight bound")
    require(any(shoot()[1] <= LIMIT_NS for _ in range(100)), "with no other thread, it is never on time")
    done = threading.Event()
    for _ in range(2):
        threading.Thread(target=compute, args=(done,), daemon=True).start()
    shots = [shoot() for _ in range(150)]
    done.set()
    wrong = sorted(shot for shot in shots if shot[0] > FAR_NS)
    print(f"{len(wrong)} of {len(shots)} shots were over 3 ms later than they said")
    require(len(wrong) <= len(shots) // 20, f"{len(wrong)} shots came over 3 ms after `late` was read: {wrong[-3:]}")
