"""One device of an anchored mine is a virtual machine with a rated chip. Its daemon is killed. It is paused for 20 s
while the daemon is down. A sensor then captures an event, and the daemon starts. Once it has the right time again, by
its chip and its neighbours, the event is stamped. With HOW=term the daemon is stopped cleanly. With HOW=runs it runs
through the pause, and is restarted after it has noticed.

"A retry with a saved capture never has a wrong time." With CONTROL=1 no clock stands still.
"""

import os
import signal
import time
from pathlib import Path

from rig import NtpServer, require, run, until
from rig.hosts import CONTROL, Guests, command, fit_chip, half_width_us, misses_by, say, true_ns

HOW = os.environ.get("HOW", "kill")
SIZE, SENSOR, PAUSE_S = 7, 6, 20
CAPTURE = "import meshtime, sys; at = meshtime.Client(sys.argv[1]).capture(); print(f'{at.boot:016x}:{at.counter_ns}')"


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=SIZE - 1, anchors=range(3), voters=range(5), init=["--calendar", "battery"])
    with NtpServer() as one, NtpServer() as two, NtpServer() as three:
        for number, server in enumerate((one, two, three)):
            mine.feed(number, server)
        mine.await_anchor()
        time.sleep(20)
        if HOW == "runs":
            with mine.frozen([SENSOR], clocks_too=not CONTROL):
                time.sleep(PAUSE_S)
            time.sleep(6)
            say("it says:", mine.json(SENSOR, "now"))
        else:
            mine.stop(SENSOR, how=signal.SIGTERM if HOW == "term" else signal.SIGKILL)
            if not CONTROL:
                time.sleep(PAUSE_S)
                mine.set_clocks(SENSOR, lost=PAUSE_S * 10**9)
        asked = true_ns()
        capture = run(*mine._inside(SENSOR), "python3", "-c", CAPTURE, mine.devices[SENSOR])
        answered = true_ns()
        if capture.returncode:
            return say("no capture:", capture.stderr)
        if HOW == "runs":
            mine.stop(SENSOR)
        mine.start(SENSOR)
        until(lambda: time.sleep(1) or mine.json(SENSOR, "now")["status"] == "synchronized", "the time")
        assert not misses_by(mine.timed_stamp(SENSOR, "fresh"), "true_")
        record = folder / "event.record"
        stamp = mine.json(SENSOR, "stamp", mine.roster, "--at", capture.stdout.strip(), "--retry-key", "event 1",
                          "--out", record) | {"asked": asked, "answered": answered}
        verified = command("verify", record, "--roster", mine.roster)
        say(stamp, verified.stdout)
        if off := misses_by(stamp, "true_"):
            require(False, f"a device that knows of the pause signs a stamp that misses UTC by {off:.1f} s: it is "
                           f"{stamp['status']}, +-{half_width_us(stamp)} us, and `verify` exits {verified.returncode}")
