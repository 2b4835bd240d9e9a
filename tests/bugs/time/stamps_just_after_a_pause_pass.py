"""All guests of an anchored mine are paused for 10 s, but not the NTP servers, which are polled every 8 s. One device
stamps as it wakes, before anything shows the pause, and makes no stamp while it doubts its clock.

Right: its journal tells of the pause, so both verifiers doubt that stamp. With CONTROL=1 the clocks run on.
"""

import json
import signal
import subprocess
import time
from pathlib import Path

from rig import SOURCE, NtpServer, require, until
from rig.hosts import CONTROL, Guests, command, misses_by, timeline

SIZE, SENSOR = 5, 4


def case(folder: Path, apart_s: float = 0) -> None:
    mine = Guests(folder, SIZE, reach=SIZE - 1, anchors=[0, 1])
    with NtpServer() as first, NtpServer() as second:
        for number, server in enumerate((first, second)):
            mine.feed(number, server)
            mine.settings[number]["anchor"]["poll_s"] = 8
        mine.await_anchor()
        time.sleep(25)
        with mine.frozen(range(SIZE), clocks_too=not CONTROL, apart_s=apart_s):
            time.sleep(10)
        woken = mine.timed_stamp(SENSOR, "woken")
        until(lambda: CONTROL or not mine.json(SENSOR, "now")["time_ns"], "the feeds to show the pause")
        until(lambda: time.sleep(1) or mine.json(SENSOR, "now")["time_ns"], "a time")
        mine.stop(how=signal.SIGTERM)
    archive = folder / "archive"
    command("collect", archive, *mine.devices, "--roster", mine.roster)
    row = next(row for row in timeline(archive) if row["id"] == woken["id"])
    if not misses_by(woken, "true_"):
        return print("the feeds showed the pause first")
    require("flagged" in row["caution"], f"a stamp that is {misses_by(woken, 'true_'):.0f} s out passes: {row}")
    second = subprocess.run(["/usr/bin/python3", "-m", "verifier", archive, "--roster", mine.roster], cwd=SOURCE,
                            capture_output=True, text=True)
    said = next(each for each in map(json.loads, second.stdout.splitlines()) if each.get("id") == woken["id"])
    require(said["in_doubt"], f"the second verifier passes it: {said}")
