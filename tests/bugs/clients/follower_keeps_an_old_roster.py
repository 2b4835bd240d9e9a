"""The roster is updated under `events --follow`, and the follower's first try to open the new one fails, once.

Sound stamps that come later must have their times, or else the follower must end.
With CONTROL=1 nothing fails.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from rig import BUILD, Mine, require, status, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    archive, trace = mine.archives[0], folder / "trace"
    # It opens the roster as it starts, at its first look for news, and then after each change.
    fault = [] if os.environ.get("CONTROL") == "1" else ["--inject=openat:error=EIO:when=3"]
    follower = subprocess.Popen(["strace", f"--output={trace}", f"--trace-path={archive / 'roster'}", "--trace=openat",
                                 *fault, str(BUILD / "bin/meshtime"), "events", str(archive), "--follow"],
                                stdout=subprocess.PIPE)
    assert follower.stdout
    mine.stamp(3, "before")
    assert json.loads(follower.stdout.readline())["earliest_ns"]

    text("roster", "place", "post-1", "by the ramp", "--mine", mine.authority)
    mine.install(0)
    until(lambda: trace.read_text().count("openat") >= 3 and status(mine.devices[3])["roster_version"] == 2,
          "the update")
    time.sleep(3)
    assert mine.stamp(3, "gas alarm")[0].answer.interval
    if line := follower.stdout.readline():
        event = json.loads(line)
        require(event["earliest_ns"] and not event["in_doubt"], f"a sound stamp has no time: {event['caution']}")
