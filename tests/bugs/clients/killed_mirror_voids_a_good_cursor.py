"""The mirror is killed while it commits, and a consumer starts again before the mirror does.

Nothing was restored or lost, so `events --after` must take every cursor that it gave out. With CONTROL=1 the mirror
is killed between two commits.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import require, until
from rig.surface import COMMAND, CONTROL, Sensors, events, follow, in_a_commit, one_gateway, pause, pause_in_a_commit


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive, lines = folder / "all", folder / "lines"
    Sensors(mine, [2], batch=4, gap_s=0.15)
    for kill in range(1, 21):
        mirror = follow(mine, archive)
        until(lambda: (archive / "taken").exists(), "the mirror")
        time.sleep(3)
        with lines.open("wb") as out:
            consumer = subprocess.Popen([COMMAND, "events", archive, "--follow", "--after", "end"], stdout=out)
        time.sleep(1.5)
        if CONTROL:
            pause(mirror.pid)
            while in_a_commit(archive):
                os.kill(mirror.pid, signal.SIGCONT)
                time.sleep(0.03)
                pause(mirror.pid)
        else:
            pause_in_a_commit(mirror.pid, archive)
        for each in (mirror, consumer):
            each.kill()
            each.wait()
        for line in lines.read_text().split("\n")[-5:-1]:
            cursor = json.loads(line)["cursor"]
            code, _, said = events(archive, "--after", cursor)
            require(code == 0, f"after kill {kill}, a cursor of this archive exits {code}: {said}")
