"""Two members of the datum are killed, start again at once, and then run on. Each stamp that one of them makes with a
time must be traced, in an archive that has every device's disk.

With CONTROL=1 none is killed.
"""

import os
import time
from pathlib import Path

from rig import BUILD, Mine, require, run, status, text


def case(folder: Path) -> None:
    mine = Mine(folder, 9)
    mine.settle()
    time.sleep(45)
    members = status(mine.devices[0])["datum"][-2:]
    if os.environ.get("CONTROL") != "1":
        mine.stop(*members)
        mine.start(*members)
    stamps = []
    for _ in range(15):
        stamps += [mine.stamp(member, "tremor")[0] for member in members]
        time.sleep(1)
    time.sleep(70)
    text("collect", folder / "archive", *mine.devices, "--key", mine.collector)
    timed = [stamp.id for stamp in stamps if stamp.answer.interval]
    assert timed
    traces = [run(BUILD / "bin/meshtime", "trace", one, "--archive", folder / "archive") for one in timed]
    failed = [(trace.stdout + trace.stderr).splitlines()[0] for trace in traces if trace.returncode]
    require(not failed, f"{len(failed)} of {len(timed)} sound stamps cannot be traced: {failed[:1]}")
