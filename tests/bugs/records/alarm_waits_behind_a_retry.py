"""A sensor starts on an empty disk whose syncs take 0.2 s, so that its log takes most of a minute to come back. One
program asks for a keyed stamp, which waits for that. Another raises an alarm 21 s later.

"An urgent stamp is signed at once", and a device waits for its log "except with an alarm". With CONTROL=1 the first
stamp has no key.
"""

import os
import threading
import time
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import require, status, until
from rig.fleet import say
from rig.sites import CONTROL

SENSOR = 2
COUNT = int(os.environ.get("COUNT", 320))


def case(folder: Path) -> None:
    mine = SlowMine(folder, 5)
    mine.settle()
    for _ in range(COUNT):
        mine.client(SENSOR).stamp(meshtime.Event.of(os.urandom(200), carry=True))
    mine.stop(SENSOR)
    mine.wipe(SENSOR)
    mine.set_sync_ms(SENSOR, 200)
    mine.start(SENSOR)
    until(lambda: status(mine.devices[SENSOR])["records"]["restored"], "the log to begin to come back")
    first = threading.Thread(target=lambda: say(mine.stamp(SENSOR, "reading", keyed=not CONTROL)[0].id))
    say("the first stamp is asked for")
    first.start()
    time.sleep(21)
    back = status(mine.devices[SENSOR])["records"]["restored"]
    say(back, "entries are back")
    assert back < COUNT
    began = time.monotonic()
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", urgent=True), timeout_s=90)
    took = time.monotonic() - began
    first.join()
    say(f"the alarm took {took:.1f} s, and has {alarm.copies} copies")
    require(took < 10, f"an alarm with no key waited {took:.0f} s behind another program's keyed stamp")
