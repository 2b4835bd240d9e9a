"""Two voters of eight cannot write, and refuse stamps. `revoke` of a third does not take the quorum in silence."""

import resource
import time
from pathlib import Path

from rig import BUILD, Mine, require, run, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7)
    mine.settle()
    time.sleep(5)
    event = folder / "event"
    event.write_text("roof fall")
    for number in (6, 7):
        resource.prlimit(mine.running[number].pid, resource.RLIMIT_FSIZE, (0, 0))
        run(BUILD / "bin/meshtime", "--device", mine.devices[number], "stamp", event, "--out", folder / f"{number}")
        until(lambda: status(mine.devices[number])["disk_error"], "the disk to fail")
    done = run(BUILD / "bin/meshtime", "roster", "revoke", "--mine", mine.authority, "post-5",
               "--device", mine.devices[0])
    require(done.returncode != 0 or done.stderr, f"five voters can write, and a quorum is six: {done.stdout}")
