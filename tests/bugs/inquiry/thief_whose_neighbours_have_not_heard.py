"""In a mine with no feed, a device is revoked, and stamps before the update is installed. That does not verify."""

import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    text("roster", "revoke", "--mine", mine.authority, "post-5", *(f"--alive=post-{each}" for each in range(5)))
    time.sleep(5)  # The mine's clock may be a second or two from this host's.
    stamp = mine.client(5).stamp(meshtime.Event.of(b"all clear"))
    assert stamp.copies >= 3
    (folder / "record").write_bytes(stamp.record)
    (folder / "record.receipts").write_bytes(stamp.receipts)
    done = run(BUILD / "bin/meshtime", "verify", folder / "record", "--roster", mine.roster)
    require(done.returncode == 1, f"it verifies: {done.stdout}")
