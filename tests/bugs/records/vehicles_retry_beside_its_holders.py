"""A parked vehicle that has lost its disk answers a retry with the first record, which its neighbours hold.

The radio is a sleeping one, and no vehicle moves a metre. With CONTROL=1, the retries come a minute later.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import require
from rig.lab import running
from rig.sites import CONTROL
from rig.sleepers import SEED, WORLD, Sleepers

FIXED, VEHICLES = 15, 8
SCENARIO = f"""seed = {SEED}
duration_s = 3600
mine = {{vehicles = {VEHICLES}, vehicle_roads = ["road"], vehicle_speed_m_s = 0}}
anchor = {{where = "portal", devices = 3}}
load = {{stamps_per_s = 1, zipf = 0.3}}
{WORLD[WORLD.index("oscillator"):]}"""


def stamped_twice(mine: Sleepers, number: int) -> int:
    events = [meshtime.Event.of(b"load %d" % n, retry_key=f"load {n}") for n in range(6)]
    assert mine.client(number).wait(within_us=1000, timeout_s=200)
    time.sleep(10 + 4 * (number - FIXED))
    first = [mine.client(number).stamp(event) for event in events]
    assert all(stamp.copies == 3 for stamp in first), first
    mine.stop(number)
    mine.wipe(number)
    mine.start(number)
    began = time.monotonic()
    time.sleep(60 if CONTROL else 1)
    again = mine.client(number).stamp_all(events, timeout_s=90)
    second = [new for old, new in zip(first, again) if isinstance(new, meshtime.Stamp) and new.id != old.id]
    require(all(stamp.may_be_retry for stamp in second), f"a second stamp is not marked as a possible retry: {second}")
    twice = len(second)
    print(f"vehicle {number} answers {time.monotonic() - began:.0f} s after its start, with {twice} second stamps")
    return twice


def case(folder: Path) -> None:
    with running(folder, "main,portal,,360\nroad,main@360,,60", SCENARIO, FIXED + VEHICLES):
        mine = Sleepers(folder, FIXED + VEHICLES)
        with ThreadPoolExecutor(VEHICLES) as pool:
            twice = sum(pool.map(lambda number: stamped_twice(mine, number), range(FIXED, FIXED + VEHICLES)))
    require(not twice, f"{twice} events are stamped twice beside their holders")
