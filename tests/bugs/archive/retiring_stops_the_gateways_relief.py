"""A gateway is to keep 30 days, by `collect --keep-days`. The surface archive keeps 7, by `segments retire`.

On the 31st day the gateway must give up its old segments, which the shelf has. The later commands run under faketime.
With CONTROL=1 the surface archive retires nothing.
"""

from pathlib import Path

from rig import Mine, confirmed, require, run, text
from rig.archives import COMMAND, CONTROL, at_another_time, grow_to, own_cache, states, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 6, gateways=[0], disks_mb=dict.fromkeys(range(6), 600))
    kept, archive = mine.archives[0], folder / "all"
    nightly = ["collect", confirmed(archive), kept, "--keep-days", 30]
    mine.settle()
    grow_to(mine, 100_000)
    uploaded(mine, "the last")
    text(*nightly)
    if not CONTROL:
        at_another_time("+8d", "segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 7)
    for day in (31, 32, 90):
        uploaded(mine, f"day {day}")
        done = run("env", "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", f"+{day}d", COMMAND,
                   *nightly)
    require("retired" in states(kept),
            f"on day 90 the gateway still keeps all: exit {done.returncode}, {done.stderr.strip()}")
