"""The mine's clock is an hour from UTC, as its later stamps show. A span in UTC lists or counts an earlier stamp."""

import json
import time
from contextlib import ExitStack
from pathlib import Path

from rig import BUILD, Bridge, Mine, require, run, status, text, until

HOUR_S = 3600


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4, anchors=[0, 1, 2]), folder / "archive"
    mine.settle()
    true_s = int(time.time()) + HOUR_S
    mine.stamp(3, "roof fall")
    with ExitStack() as feeds:
        for number in range(3):
            feeds.enter_context(Bridge(mine.devices[number], HOUR_S * 10**9))
        until(lambda: status(mine.devices[4])["true_earliest_ns"], "true time")
        mine.stamp(4, "feeds are back")
        mine.stop()
    text("collect", archive, *mine.devices)
    done = run(BUILD / "bin/meshtime", "--json", "timeline", archive, "--from", f"@{true_s - 300}",
               "--to", f"@{true_s + 300}", "--csv", folder / "rows.csv")
    said, listed = json.loads(done.stdout), (folder / "rows.csv").read_text()
    assert "feeds are back" in listed
    require("roof fall" in listed or said["timeless"] or said["missing"],
            f"the span leaves out a stamp in silence: exit {done.returncode}, {done.stdout}")
