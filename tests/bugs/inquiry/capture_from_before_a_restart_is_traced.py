"""A stamp of a capture from before a restart is traced by the links that the earlier start had."""

import signal
import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, text

TWICE, WIPED, LATE = 0, 3, 6
TWO_TRAILS_S = 45


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6)
    mine.settle()
    time.sleep(TWO_TRAILS_S)
    captures = {number: mine.client(number).capture() for number in (TWICE, WIPED, LATE)}
    ids = {}
    for number, moment in captures.items():
        for _ in range(2 if number == TWICE else 1):
            mine.stop(number)
            if number == WIPED:
                mine.wipe(number)
            # No link of the next start's is then near enough to stand in.
            time.sleep(65 if number == LATE else 0)
            mine.start(number)
        [stamp] = mine.client(number).stamp_all([meshtime.Event.of(b"tremor", moment)], timeout_s=120)
        assert isinstance(stamp, meshtime.Stamp) and stamp.answer.interval, stamp
        ids[number] = stamp.id
    mine.stop(how=signal.SIGTERM)

    text("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    for number, stamp_id in ids.items():
        done = run(BUILD / "bin/meshtime", "trace", stamp_id, "--archive", folder / "archive")
        require(done.returncode == 0, f"device {number}'s capture is not traced: {done.stdout} {done.stderr}")
