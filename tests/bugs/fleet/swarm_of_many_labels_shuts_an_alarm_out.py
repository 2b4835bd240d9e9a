"""A battery device on 802.15.4 has CHANNELS geophones, each with its label. In their swarm, it raises a gas alarm.

"An urgent stamp is signed at once, even while the device refuses others for lack of radio time."
With CONTROL=1 the tremors share a label. KEYED=1 gives them retry keys.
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

CHANNELS = 1 if CONTROL else int(os.environ.get("CHANNELS", 12))
RATE = int(os.environ.get("RATE", 100))
KEYED = os.environ.get("KEYED") == "1"
SENSOR = 5


def case(folder: Path) -> None:
    with sleepers(folder, 9, SEED, '[gateways]\nwhere = ["portal"]\n') as mine:
        sensor = mine.client(SENSOR)
        until(lambda: time.sleep(1) or sensor.now().status == meshtime.Status.SYNCHRONIZED, "a time")
        time.sleep(20)
        tremors: Counter[str] = Counter()
        fates: dict[str, object] = {}

        def burst() -> None:
            events = [meshtime.Event.of(os.urandom(200), label=f"geophone {each % CHANNELS}", carry=True, urgent=True,
                                        retry_key=os.urandom(8).hex() if KEYED else None) for each in range(RATE)]
            tremors.update(type(each).__name__ for each in sensor.stamp_all(events))

        def alarm(label: str) -> None:
            fates[label] = sensor.stamp_all([meshtime.Event.of(b"2.1%", label=label, carry=True, urgent=True)])[0]
            say(label, type(fates[label]).__name__, str(fates[label])[:100])

        gases = {12: "methane", 18: "carbon monoxide", 25: "hydrogen sulphide", 33: "smoke", 37: "low oxygen"}
        threads = []
        for second in range(40):
            threads.append(threading.Thread(target=burst))
            threads[-1].start()
            time.sleep(0.5)
            if second in gases:
                threads.append(threading.Thread(target=alarm, args=[gases[second]]))
                threads[-1].start()
            time.sleep(0.5)
        for thread in threads:
            thread.join()
        say(dict(tremors))
        refused = [label for label, fate in fates.items() if isinstance(fate, meshtime.Refused)]
        require(not refused, f"the first alarm under each of these labels was refused: {refused}")
