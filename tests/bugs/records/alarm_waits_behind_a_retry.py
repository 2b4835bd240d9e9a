"""A sensor starts on an empty disk whose syncs are so slow that its log takes 42 s to come back. One program asks for a
keyed stamp, which waits for that. Another raises an alarm 22 s later.

"An urgent stamp is signed at once", and a device waits for its log "except with an alarm". With CONTROL=1 the first
stamp has no key.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import require, status, until
from rig.fleet import say
from rig.sites import CONTROL

SENSOR = 2
COUNT = 320
RESTORE_S, ALARM_AT_S = 42, 22


def restored(mine: SlowMine) -> int:
    return int(status(mine.devices[SENSOR])["records"]["restored"])


def pace(mine: SlowMine) -> None:
    """A request waits only for a log that will be back in 55 s, so the host's speed must not set the pace."""
    began = time.monotonic()
    while (share := (time.monotonic() - began) / RESTORE_S) < 1:
        mine.set_sync_ms(SENSOR, 400 if restored(mine) > COUNT * share else 50)
        time.sleep(0.25)


def alarms_wait_s(mine: SlowMine, turn: int) -> float | None:
    """None if the host was too slow for the first request to be still waiting."""
    mine.stop(SENSOR)
    mine.wipe(SENSOR)
    mine.set_sync_ms(SENSOR, 100)
    mine.start(SENSOR)
    until(lambda: restored(mine), "the log to begin to come back")
    with ThreadPoolExecutor() as pool:
        pool.submit(pace, mine)
        first = pool.submit(mine.stamp, SENSOR, f"reading {turn}", keyed=not CONTROL)
        time.sleep(ALARM_AT_S)
        say(restored(mine), "entries are back")
        if first.done() and not CONTROL:
            return None
        began = time.monotonic()
        mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", urgent=True), timeout_s=90)
        return time.monotonic() - began


def case(folder: Path) -> None:
    mine = SlowMine(folder, 5, disks_mb=dict.fromkeys(range(5), 64))
    mine.settle()
    for _ in range(COUNT):
        mine.client(SENSOR).stamp(meshtime.Event.of(os.urandom(200), carry=True))
    took = next(filter(None, (alarms_wait_s(mine, turn) for turn in range(5))), None)
    assert took, "the first request never waited"
    say(f"the alarm took {took:.1f} s")
    require(took < 10, f"an alarm with no key waited {took:.0f} s behind another program's keyed stamp")
