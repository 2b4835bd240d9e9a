"""An archive is collected every night. One night's segment is retired, so that `collect` takes it again, and is
attached.

Two weeks on, the segments are merged. Nothing was damaged, so `events` must give each event once.
With CONTROL=1 nothing is retired.
"""

import json
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, command, own_cache, states, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = Mine(folder, 4, gateways=[0]), folder / "all", folder / "shelf"
    mine.settle()
    for night in range(16):
        for each in range(20):
            mine.stamp(0, f"night {night}, reading {each}")
        uploaded(mine, f"night {night}", device=0)
        text("collect", archive, mine.archives[0])
        if night == 0 and not CONTROL:
            text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
        if night == 2 and not CONTROL:
            text("segments", "attach", archive, shelf)
    assert len(states(archive)) == 1
    streamed = command("events", archive)
    ids = [json.loads(line)["id"] for line in streamed.stdout.splitlines()]
    require(len(ids) == len(set(ids)), f"`events` gives {len(ids) - len(set(ids))} of {len(set(ids))} events twice, "
                                       f"with exit {streamed.returncode} and the warning {streamed.stderr!r}")
