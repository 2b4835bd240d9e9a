"""Two sensors raise gas alarms half a second apart, and both are delivered. The one gateway then restarts.

Right: "Every gateway shows an urgent stamp as soon as one has it, and keeps it for a day" (docs/watching.md).
HOW=KILL cuts its power, and the default is a clean stop. With CONTROL=1 the restart comes five seconds later.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, eventually, until

from rig.asking import said

GATEWAY = 0


def case(folder: Path) -> None:
    mine = Mine(folder, 12, gateways=[GATEWAY])
    mine.settle()

    def shown() -> set[str]:
        return {alarm["label"] for alarm in said(mine, GATEWAY, "mine")["alarms"]}

    # A member of the datum would first hand over, which takes long enough.
    until(lambda: GATEWAY not in said(mine, GATEWAY, "status")["datum"], "a datum without the gateway")
    labels = {6: "methane at post 6", 7: "methane at post 7"}
    for number, label in labels.items():
        time.sleep(0.5)
        sensor = mine.client(number)
        alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label=label, carry=True, urgent=True))
        assert alarm.urgent and sensor.wait_delivered(alarm.id)
    assert shown() == set(labels.values())
    time.sleep(5 if os.environ.get("CONTROL") else 0)
    mine.stop(GATEWAY, how=signal.Signals["SIG" + os.environ.get("HOW", "TERM")])
    mine.start(GATEWAY)
    assert set(archived(mine.archives[GATEWAY])) == set(labels.values())
    eventually(100, lambda: shown() == set(labels.values()),
               f"a delivered alarm has left the page for good: it shows only {shown()}, and the archive has both")
