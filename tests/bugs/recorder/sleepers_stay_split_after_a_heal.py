"""A fall cuts a tunnel of 20 battery devices for 90 s, and the six beside it lose power for a while.

A sensor behind the fall has raised an alarm. Right: once the radio passes again, that reaches the gateway within 30 s,
and within 120 s all are in one group. It is a matter of chance, so eight mines run.
With CONTROL=1 no device loses power.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import require, within

from rig.sleepers import SEED, sleepers

MINES, SIZE, SENSOR = 8, 20, 16
OUTAGES = ((110, 20, (8, 9, 11)), (140, 5, (7, 10, 12)))  # When, for how long, and of whom.
CUT_S, HEAL_S, PATIENCE_S = 90, 180, int(os.environ.get("PATIENCE_S", 120))
FALL = f"""
[gateways]
where = ["portal"]
[[event]]
at_s = {CUT_S}
for_s = {HEAL_S - CUT_S}
do = "cut"
where = "main@300"
"""


def complaint(folder: Path, seed: int) -> str:
    folder.mkdir()
    with sleepers(folder, SIZE, seed, FALL) as mine:
        began, sensor = time.monotonic(), mine.client(SENSOR)

        def groups() -> set[int | None]:
            return {(ours := mine.client(number).now().group_interval) and ours.group for number in range(SIZE)}

        time.sleep(CUT_S - 3)
        assert None not in groups()
        for at_s, for_s, numbers in () if os.environ.get("CONTROL") else OUTAGES:
            time.sleep(began + at_s - time.monotonic())
            mine.stop(*numbers)
            time.sleep(for_s)
            for number in numbers:
                mine.start(number)
        time.sleep(max(began + HEAL_S - 25 - time.monotonic(), 0))
        alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True))
        time.sleep(began + HEAL_S - time.monotonic())
        delivered = sensor.wait_delivered(alarm.id, PATIENCE_S)
        took = time.monotonic() - began - HEAL_S
        joined = within(PATIENCE_S - took, lambda: time.sleep(1) or len(groups()) == 1)
        story = (f"the alarm {'came' if delivered else 'had not come'} {took:.0f} s after the heal, and the mine was "
                 "in "
                 f"{len(groups())} groups after {time.monotonic() - began - HEAL_S:.0f} s")
        print(story)
        return "" if delivered and took <= 30 and joined else story


def case(folder: Path) -> None:
    with ThreadPoolExecutor(MINES) as pool:
        late = list(filter(None, pool.map(lambda seed: complaint(folder / str(seed), seed), range(SEED, SEED + MINES))))
    require(not late, f"in {len(late)} of {MINES} mines: {late}")
