"""A battery device on 802.15.4 raises RATE tremor alarms a second for a minute, and halfway through a gas alarm.
The swarm then ends. The gas alarm is retried with its key, and an ordinary reading is taken.

"An urgent stamp is signed at once", and past the ration it "travels no faster than other stamps". So it is delivered
within 120 s of calm, as they are. With CONTROL=1 the tremors are not urgent.
"""

import os
import threading
import time
from collections import Counter
from pathlib import Path

import meshtime
from rig import require, until
from rig.fleet import CONTROL, say
from rig.sleepers import SEED, sleepers

RATE = int(os.environ.get("RATE", 100))
SIZE = int(os.environ.get("SIZE", 200))
WATCH_S = int(os.environ.get("WATCH_S", 120))
AT_S = int(os.environ.get("AT_S", 33))
SENSOR = 5


def case(folder: Path) -> None:
    with sleepers(folder, 9, SEED, '[gateways]\nwhere = ["portal"]\n') as mine:
        sensor = mine.client(SENSOR)
        until(lambda: time.sleep(1) or sensor.now().status == meshtime.Status.SYNCHRONIZED, "a time")
        time.sleep(20)
        outcomes: Counter[str] = Counter()
        gas = meshtime.Event.of(b"CH4 2.1%", retry_key="gas", label="methane", carry=True, urgent=True)
        fan = meshtime.Event.of(b"fan", retry_key="fan")

        def burst(*more: meshtime.Event) -> None:
            events = [meshtime.Event.of(os.urandom(SIZE), label="tremor", carry=True, urgent=not CONTROL)
                      for _ in range(RATE)]
            outcomes.update(type(each).__name__ for each in sensor.stamp_all([*events, *more]))

        def fate(event: meshtime.Event) -> str:
            got = sensor.stamp_all([event])[0]
            if isinstance(got, meshtime.Stamp):
                return "delivered" if sensor.wait_delivered(got.id, timeout_s=5) else f"on {got.copies} disks"
            return type(got).__name__

        for second in range(65):
            threading.Thread(target=burst, args=[gas] * (second == AT_S), daemon=True).start()
            time.sleep(1)
        ended = time.monotonic()
        while (alarm := fate(gas)) != "delivered" and (calm := time.monotonic() - ended) < WATCH_S:
            say(f"{calm:.0f} s after the swarm: the alarm is {alarm}, and a later reading {fate(fan)}.", dict(outcomes))
            time.sleep(10)
        say(f"{time.monotonic() - ended:.0f} s after the swarm, the alarm is {alarm}")
        require(alarm == "delivered", f"{WATCH_S} s after the swarm, a gas alarm is still {alarm}")
