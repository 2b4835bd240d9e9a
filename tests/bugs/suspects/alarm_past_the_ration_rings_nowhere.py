"""A device marks eight tremors urgent, as docs/pairs.md advises. Its gas alarm then follows, by the first line of
docs/readings.md. With HOW=restart the daemon has just restarted, and there are two tremors.

Right: the control room shows the gas alarm, or the command fails, so that the local siren sounds.
With CONTROL=1 there is one tremor fewer.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import require, run
from rig.hosts import COMMAND, CONTROL, Site, say

RESTART = os.environ.get("HOW") == "restart"
SENSOR = 3


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, gateways=[0])
    mine.settle()
    assert mine.client(SENSOR).wait_delivered(mine.stamp(SENSOR, "reading")[0].id, 120)
    if RESTART:
        mine.stop(SENSOR)
        mine.start(SENSOR)
    for number in range((2 if RESTART else 8) - CONTROL):
        assert mine.client(SENSOR).stamp(meshtime.Event.of(bytes([number]), label="tremor", urgent=True)).urgent
    done = run(COMMAND, "--device", mine.devices[SENSOR], "stamp", "-", "--carry", "--urgent", "--wait-delivered",
               "--label", "gas alarm", "--out", folder / "alarm.record", stdin="CH4 2.1%")
    say(done.returncode, done.stdout, done.stderr)
    time.sleep(40)
    view = mine.view(0)
    shown = [alarm["label"] for alarm in view["alarms"]]
    require(done.returncode != 0 or "gas alarm" in shown,
            f"the command exits 0, but 40 s later the gateway says {view['verdict']}, and shows only {shown}. "
            f"Its metrics name the gas alarm {mine.at(0, 'metrics').stdout.count('gas alarm')} times")
