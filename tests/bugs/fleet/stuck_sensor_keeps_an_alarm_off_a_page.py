"""A stuck sensor raises some 200 alarms a second. While the portal's gateway restarts, another sensor's gas alarms are
delivered to two deeper gateways. The cable is sound.

"A stuck sensor must not delay everybody's alarms", so the portal must show them within 30 s of its start.
With CONTROL=1 the stuck sensor's stamps are ordinary ones.
"""

import os
import threading
import time
from pathlib import Path

import meshtime
from rig import Mine, require, until, within
from rig.fleet import CONTROL, kinds, raise_alarm, say, view


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0, 4, 5])
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    raise_alarm(mine, 7, "test")

    def stuck() -> None:
        sensor = mine.client(7)
        while True:
            sensor.stamp_all([meshtime.Event.of(os.urandom(200), label="tremor", carry=True, urgent=not CONTROL)
                              for _ in range(50)])
            time.sleep(0.2)

    threading.Thread(target=stuck, daemon=True).start()
    time.sleep(8)
    mine.stop(0)
    lacking = set()
    for number in range(4):
        lacking.add(raise_alarm(mine, 6, f"gas {number}"))
        time.sleep(1)
    mine.start(0)
    began = time.monotonic()

    def shows_all() -> bool:
        time.sleep(1)
        lacking.difference_update(each["id"] for each in view(mine, 0)["alarms"])
        return not lacking

    shown = within(float(os.environ.get("PATIENCE_S", 30)), shows_all)
    say(f"the portal lacks {len(lacking)} after {time.monotonic() - began:.0f} s")
    require(shown, f"the portal's gateway does not show {len(lacking)} of 4 delivered alarms")
