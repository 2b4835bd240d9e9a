"""A tunnel of 30 battery devices has one gateway. The eight beside it stamp RATE times a second among them.

Right: while a stamp over a minute old lies only on the 20 devices nearest the gateway, and its issuer's `status` says
so, `mine` reports exposure. With CONTROL=1 only the first few stamps are made.
"""

import contextlib
import json
import os
import threading
import time
from pathlib import Path

import meshtime
from rig import require, status, until
from rig.hosts import CONTROL, WIDE, command, say
from rig.lab import running

SIZE, SENSORS = 30, range(1, 9)
RATE = float(os.environ.get("RATE", 3))
SCENARIO = f"""seed = {os.environ.get("SEED", 1)}
duration_s = 3600
gateways = {{where = ["portal"]}}
oscillator = {{shock_ppm = 5}}
power = {{work_takes_time = true}}
[radio]
bit_rate = 250_000
max_frame_bytes = 116
overhead_bytes = 17
timestamps = "mac"
channels = {os.environ.get("CHANNELS", 1)}
switch_us = 192
detect_us = 160
"""


def case(folder: Path) -> None:
    with running(folder, f"main,portal,,{30 * (SIZE - 1)}", SCENARIO, SIZE) as devices:
        clients = [meshtime.Client(device) for device in devices]
        until(lambda: time.sleep(1) or all(status(each).get("status") == "synchronized" for each in devices[::5]),
              "a time")
        time.sleep(45)
        issued, ended = [], threading.Event()

        def sense(number: int) -> None:
            while not ended.wait(len(SENSORS) / RATE):
                with contextlib.suppress(meshtime.Error):
                    stamp = clients[number].stamp(meshtime.Event.of(os.urandom(16)))
                    issued.append((time.monotonic(), stamp.id))
                if CONTROL:
                    return

        def is_far(stamp: str) -> bool:
            for client in clients[20:]:
                with contextlib.suppress(meshtime.Error):
                    return bool(client.get(stamp))
            return False

        for number in SENSORS:
            threading.Thread(target=sense, args=(number,), daemon=True).start()
            time.sleep(1 / RATE)
        for _ in range(6):
            time.sleep(30)
            ages = [status(devices[number])["records"]["exposed_for_s"] for number in SENSORS]
            view = json.loads(command("--json", "--device", devices[0], "mine", *WIDE).stdout)
            kinds = [each["kind"] for each in view["findings"]]
            say(len(issued), "issued; exposed_for_s", ages, "; mine:", view["verdict"], view["oldest_exposed_s"], kinds)
        old = [stamp for at, stamp in issued if time.monotonic() - at > 120]
        near = [stamp for stamp in old if not is_far(stamp)]
        ended.set()
    require(not near or "exposed" in kinds,
            f"{len(near)} of {len(old)} stamps over 120 s old lay only on the 20 devices around the gateway. "
            f"`status` gave up to {max(ages)} s exposed, but `mine` said {view['verdict']}, "
            f"with oldest_exposed_s {view['oldest_exposed_s']}")
