"""Two sensors raise gas alarms half a second apart, and both are delivered. A fall then cuts the gateway's radio off,
and its power fails for a moment.

Right: "Every gateway shows an urgent stamp as soon as one has it, and keeps it for a day" (docs/watching.md).
With CONTROL=1 its radio is not cut off, so it has the time again within seconds.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, require, until, within

from rig.asking import said

SIZE, GATEWAY = 8, 0
PATIENCE_S = 20


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, gateways=[GATEWAY])
    mine.settle()

    def shown() -> set[str]:
        return {alarm["label"] for alarm in said(mine, GATEWAY, "mine")["alarms"]}

    until(lambda: mine.client(6).wait_delivered(mine.stamp(6, "warm-up")[0].id), "a way to the gateway")
    labels = {6: "methane at post 6", 7: "methane at post 7"}
    for number, label in labels.items():
        time.sleep(0.5)
        sensor = mine.client(number)
        alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label=label, carry=True, urgent=True))
        assert sensor.wait_delivered(alarm.id)
    mine.stop(GATEWAY)
    if not os.environ.get("CONTROL"):
        mine.cut([GATEWAY], range(1, SIZE))
    mine.start(GATEWAY)
    started = time.monotonic()
    assert set(labels.values()) <= set(archived(mine.archives[GATEWAY]))
    at_first = shown()
    within(60, lambda: shown() == set(labels.values()))
    waited = time.monotonic() - started
    require(waited < PATIENCE_S, f"for {waited:.0f} s the gateway showed only {at_first}, and its archive had both")
