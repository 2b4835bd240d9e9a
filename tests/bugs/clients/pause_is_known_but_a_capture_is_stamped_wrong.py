"""One device of a mine with no feed is a virtual machine with a rated chip. It is paused for 10 s. A sensor captures
an event as it wakes. Its link is back 4 s later, so the daemon sees the pause first on its chip, and starts again by
itself. Ten seconds after it has the right time again, the event is stamped.

With HOW=kill there is no chip, the daemon is dead during the pause, and its neighbours show the pause as it starts.
With HOW=early the same mine has chips and feeds, and the event is stamped as soon as the daemon has started.

"A retry with a saved capture never has a wrong time." With CONTROL=1 no clock stands still.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from rig import NtpServer, require, until
from rig.hosts import CONTROL, Guests, command, fit_chip, half_width_us, say

HOW = os.environ.get("HOW", "runs")
SENSOR, PAUSE_S = 5, 10
# It is started beforehand, as the page lapses about a second after the pause.
CAPTURE = """import meshtime, sys
device = meshtime.Client(sys.argv[1])
print(flush=True)
sys.stdin.read()
at = device.capture()
print(f'{at.boot:016x}:{at.counter_ns}')"""


def case(folder: Path) -> None:
    anchors = range(3 if HOW == "early" else 0)
    if HOW != "kill":
        fit_chip(time.time)
    mine = Guests(folder, 6, reach=5, anchors=anchors, voters=range(5),
                  init=[] if HOW == "kill" else ["--calendar", "battery"])
    with contextlib.ExitStack() as servers:
        for number in anchors:
            mine.feed(number, servers.enter_context(NtpServer()))
        mine.await_anchor() if anchors else mine.settle()
        time.sleep(20)
        sensor = subprocess.Popen([*mine._inside(SENSOR), "python3", "-c", CAPTURE, mine.devices[SENSOR]],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert sensor.stdout and sensor.stdout.readline()
        if HOW == "runs":
            mine.cut([SENSOR], range(SENSOR))
        else:
            mine.stop(SENSOR)
        with mine.paused(SENSOR) if HOW == "runs" else contextlib.nullcontext():
            began = time.time_ns()
            time.sleep(0 if CONTROL and HOW != "runs" else PAUSE_S)  # A page that has lapsed gives no capture.
            lost = 0 if CONTROL else time.time_ns() - began
            mine.set_clocks(SENSOR, began, lost)
            before = mine.client(0).now().interval
            capture = sensor.communicate()[0].strip()
        if HOW == "runs":
            time.sleep(4)
            mine.heal()
        else:
            mine.start(SENSOR)
        if HOW != "early":
            time.sleep(10)
            until(lambda: time.sleep(1) or mine.json(SENSOR, "now")["status"] == "synchronized", "the time")
            time.sleep(10)
            other = mine.client(0).now().interval
            assert other and int(mine.json(SENSOR, "now")["latest_ns"]) >= other.earliest_ns
        record = folder / "event.record"
        stamp = mine.json(SENSOR, "stamp", mine.roster, "--at", capture, "--retry-key", "event", "--out", record)
        verified = command("verify", record, "--roster", mine.roster)
        say([line for line in mine.log(SENSOR).splitlines() if "paused" in line], stamp["status"])
        assert before
        if stamp["latest_ns"] and (off := (before.earliest_ns - int(stamp["latest_ns"])) / 1e9) > 0:
            require(False, f"a device that knows of the pause signs a stamp that is {off:.1f} s early: it is "
                           f"{stamp['status']}, +-{half_width_us(stamp)} us, and `verify` exits {verified.returncode}")
