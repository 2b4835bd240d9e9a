"""A quiet mine's archive is added to and sealed up to 112 times, as by the manual's daily job, with 128 open files.

Right: an archive is kept "for years" (docs/archive.md), so each `seal` works.
It takes about a minute, or eight with the usual limit, FILES=1024.
FILES sets another limit, and the count of seals in proportion. With CONTROL=1 there is only the case's own limit.
"""

import os
import time
from pathlib import Path

from rig import require, run, text
from rig.outside import COMMAND, CONTROL, one_gateway

FILES = int(os.environ.get("FILES", 128))


def case(folder: Path) -> None:
    mine, archive = one_gateway(folder), folder / "all"
    command = [*(() if CONTROL else ("prlimit", f"--nofile={FILES}")), COMMAND]
    for day in range(1, FILES // 2 + 49):
        mine.stamp(2, f"day {day}")
        for each in archive.glob("segments/*.list"):  # Files that were merged away are kept for an hour.
            os.utime(each, (time.time() - 86_400,) * 2)
        text("collect", archive, mine.devices[2], "--key", mine.collector, "--roster", mine.roster)
        sealed = run(*command, "seal", archive)
        if sealed.returncode:
            break
    others = {words[0]: run(*command, words[0], archive, *words[1:])
              for words in (["audit"], ["timeline", "--json"], ["bundle", "--out", folder / "bundle"])}
    codes = {name: (done.returncode, done.stderr.strip()[-40:]) for name, done in others.items()}
    require(sealed.returncode == 0,
            f"seal {day} exits {sealed.returncode}: {sealed.stderr.strip()[-40:]}; then {codes}")
