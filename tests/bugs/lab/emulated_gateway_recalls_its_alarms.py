"""The one gateway of an emulated mine archives an alarm. It then loses power, as if before it had saved its board.

Right: it shows the alarm again, as a real one does.
"""

import time
from pathlib import Path

import meshtime
from rig import BUILD, eventually, run, until
from rig.lab import running

KILLED_AT_S = 60
SCENARIO = f"""duration_s = 600
gateways = {{where = ["portal"]}}
event = [{{at_s = {KILLED_AT_S}, do = "kill", devices = [0], for_s = 2}}]
"""


def case(folder: Path) -> None:
    with running(folder, "main,portal,,150", SCENARIO, 5) as devices:
        def shows() -> bool:
            time.sleep(0.5)
            return "methane" in run(BUILD / "bin/meshtime", "--json", "--device", devices[0], "mine").stdout

        def boot() -> object:
            try:
                return meshtime.Client(devices[0]).capture().boot
            except meshtime.Error:
                return first_boot

        first_boot = meshtime.Client(devices[0]).capture().boot
        sensor = meshtime.Client(devices[3])
        alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
        assert sensor.wait_delivered(alarm.id, timeout_s=KILLED_AT_S)
        board = devices[0] / "alarms"
        until(lambda: board.exists() and b"methane" in board.read_bytes(), "the board to be saved")
        board.unlink()
        until(lambda: time.sleep(0.5) or boot() != first_boot, "the restart")
        eventually(90, shows, "the gateway does not show an alarm that is in its archive")
