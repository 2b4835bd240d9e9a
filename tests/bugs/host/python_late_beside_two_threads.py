"""In Python, `late` includes any wait for another thread, also when two of them compute."""

import random
import threading
import time
from pathlib import Path

from rig import Mine, require

LIMIT_NS = 200_000
FAR_NS = 3_000_000
RAW = time.CLOCK_MONOTONIC_RAW  # Asking the device would give the interpreter up.


def compute(until: float) -> None:
    while time.monotonic() < until:
        pass


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    device = mine.client(0)
    origin = min(-device.now().moment.counter_ns + time.clock_gettime_ns(RAW) for _ in range(100))
    end = time.monotonic() + 12
    for _ in range(2):
        threading.Thread(target=compute, args=(end,), daemon=True).start()
    fired: list[tuple[int, int]] = []
    while time.monotonic() < end - 1:
        target = (device.now().time_ns or 0) + random.randint(50, 70) * 1_000_000
        woke = device.sleep_until(target)
        if woke.late.latest_ns <= LIMIT_NS:  # The test that docs/library.md makes before it fires.
            fired.append((time.clock_gettime_ns(RAW) - origin - woke.answer.moment.counter_ns, woke.late.latest_ns))
    wrong = sorted(each for each in fired if each[0] > FAR_NS)
    print(f"{len(wrong)} of {len(fired)} shots were over 3 ms late")
    require(len(wrong) <= max(2, len(fired) // 20),
            f"{len(wrong)} of {len(fired)} shots that `late` allowed came over 3 ms late; (truth, late): {wrong[-3:]}")
