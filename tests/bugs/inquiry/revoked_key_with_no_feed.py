"""In a mine with no feed, a stolen device stamps after its revocation. That record does not verify."""

import time
from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    mine.cut([5], range(5))
    text("roster", "revoke", "--mine", mine.authority, "post-5", *(f"--alive=post-{each}" for each in range(5)))
    time.sleep(5)  # The mine's clock may be a second or two from this host's.
    (stamp,) = mine.stamp(5, "all clear")
    (folder / "record").write_bytes(stamp.record)
    done = run(BUILD / "bin/meshtime", "verify", folder / "record", "--roster", mine.roster)
    require(done.returncode == 1, f"it verifies: {done.stdout}")
