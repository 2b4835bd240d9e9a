"""Two programs read one archive's events. One is paused, as by Ctrl-Z, while it looks up retry keys.

Readers take no lock, says the format, so the other must still get an alarm. With CONTROL=1 the first is paused
between two look-ups.
"""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import meshtime
from rig import archived, require, until, within
from rig.surface import COMMAND, CONTROL, follow, one_gateway, pause


def is_locked(file: Path) -> bool:
    with file.open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive, lines, errors = folder / "all", folder / "lines", folder / "errors"
    follow(mine, archive)
    until(lambda: (archive / "taken").exists(), "the mirror")
    with lines.open("wb") as out, errors.open("wb") as said:
        subprocess.Popen([COMMAND, "events", archive, "--follow"], stdout=out, stderr=said)
    for turn in range(20):
        mine.stamp(0, *(f"gas {turn} {n}" for n in range(250)), keyed=True)
    until(lambda: lines.read_text().count("\n") == 5000, "the readings")

    pauses, other = 0, None
    while True:
        if other is None or other.poll() is not None:
            other = subprocess.Popen([COMMAND, "events", archive, "--follow"], stdout=subprocess.DEVNULL)
        time.sleep(0.01)
        pause(other.pid)
        if is_locked(archive / "tries.lock") != CONTROL:
            break
        pauses += 1
        os.kill(other.pid, signal.SIGKILL if pauses % 50 == 0 else signal.SIGCONT)
        if pauses % 50 == 0:
            other.wait()
    mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", retry_key="alarm", label="methane", carry=True, urgent=True))
    until(lambda: "methane" in archived(archive), "the alarm in the archive")
    require(within(60, lambda: "methane" in lines.read_text()),
            f"the alarm is in the archive, but 60 s later the other consumer lacks it. It says '{errors.read_text()}'")
