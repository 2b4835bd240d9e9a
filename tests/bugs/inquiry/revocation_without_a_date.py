"""Version 0.1 revoked post-5 long ago, with no date of signing. What it stamps today is not placed before that."""

import shutil
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run

SAMPLE = Path(__file__).with_name("_revoked-by-0.1")
# Its neighbours have not heard of the revocation.
BEFORE, AFTER = SAMPLE / "roster-before", SAMPLE / "roster"


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    for number, device in enumerate(mine.devices):
        shutil.copyfile(SAMPLE / f"key{number}", device / "key")
        shutil.copyfile(BEFORE, device / "roster")
    mine.settle()
    stamp = mine.client(5).stamp(meshtime.Event.of(b"all clear"))
    assert stamp.copies == 3
    (folder / "record").write_bytes(stamp.record)
    (folder / "record.receipts").write_bytes(stamp.receipts)
    done = run(BUILD / "bin/meshtime", "verify", folder / "record", "--roster", AFTER)
    require("before the update" not in done.stdout, f"the record is placed before the revocation: {done.stdout}")
