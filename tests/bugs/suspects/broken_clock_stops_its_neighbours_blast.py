"""One device's counter leaps a day ahead, once a minute. It is in no blast, but now and then flags sound neighbours.

Right: one faulty device's word does not keep sound ones from their GO. With CONTROL=1 its counter runs 400 ppm fast
instead.
"""

import json
import os
import time
from pathlib import Path

from rig import require, until
from rig.hosts import CONTROL, WIDE, command, say
from rig.lab import running

FAULT = "rate_ppm = 400" if CONTROL else "step_us = 86_400_000_000, rate_ppm = 30, for_s = 2, every_s = 60, times = 4"
SCENARIO = f"""seed = {os.environ.get("SEED", 1)}
duration_s = 3600
gateways = {{where = ["portal"]}}
anchor = {{where = "portal", devices = 3}}
event = [{{at_s = 50, do = "clock_fault", devices = [6], {FAULT}}}]
"""


def case(folder: Path) -> None:
    with running(folder, "main,portal,,330", SCENARIO, 12) as devices:
        def obstacles() -> list[str]:
            time.sleep(4)
            said = json.loads(command("--json", "--device", devices[0], "mine", *WIDE,
                                      *(f"lab-{number}" for number in (3, 4, 5, 7, 8, 9))).stdout)
            return [f"{each['name']}: {each['why_not'].split('.')[0]}" for each in said["devices"] if not each["go"]]

        until(lambda: not obstacles(), "a GO")
        answers = [obstacles() for _ in range(60)]
    stopped = [answer for answer in answers if answer and all("on the word of lab-6" in each for each in answer)]
    say(sum(map(bool, answers)), "had no GO")
    require(not stopped, f"{len(stopped)} of {len(answers)} questions in four minutes got no GO, as in {stopped[:1]}")
