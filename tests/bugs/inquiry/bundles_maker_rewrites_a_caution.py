"""A bundle's maker, who has no key, adds a finding of last stamps beside the root. Both verifiers must refuse it.

Only beside a root of 0.7 or earlier may there be one, in its exact words, and on no entry with a sealed caution.
"""

import contextlib
import hashlib
import shutil
import sqlite3
from pathlib import Path

from rig import SOURCE, require, rows, text
from rig.inquiry import meshtime_run, second_verifier

OPENING = "its device may have stopped before neighbours could check its clock again"
EXACT = OPENING + " (nothing here shows yet that it ran on), so it can have been as late as they first saw it"
BESIDE_ROOT = b"S\0"


def refusals(bundle: Path, stamp: str, detail: str) -> list[bool]:
    """Whether each verifier refuses the finding itself, before it comes to the pages."""
    forged = Path(shutil.copytree(bundle, bundle.with_name("forged")))
    device, boot, entry, _ = stamp.split("-")
    line = "\t".join(["finding", device, boot, "stamps", entry, entry, "", "0", str(2**63 - 1), "unwitnessed", detail])
    with contextlib.closing(sqlite3.connect(forged / "excerpt")) as database, database:
        [(value,)] = database.execute("SELECT value FROM item WHERE key = ?", (BESIDE_ROOT,))
        value += line.encode() + b"\n"
        checksum = int.from_bytes(hashlib.sha256(b"\2" + BESIDE_ROOT + value).digest()[:4], "big", signed=True)
        database.execute("UPDATE item SET value = ?, sum = ? WHERE key = ?", (value, checksum, BESIDE_ROOT))
    said = meshtime_run("audit", forged).stderr, second_verifier(forged)
    shutil.rmtree(forged)
    return ["which no root covers" in each for each in said]


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.7.tar.xz", folder)
    archive, old, new = folder / "daemons/archive", folder / "old", folder / "new"
    text("bundle", archive, "--out", old)
    shutil.rmtree(archive / "seals")
    text("bundle", archive, "--out", new)
    listed = rows(old / "timeline.csv")
    sound = next(row["id"] for row in listed if not row["caution"])
    cautioned = next(row["id"] for row in listed if "unwitnessed" in row["caution"])
    assert refusals(old, sound, EXACT) == [False, False], "the forger's line is malformed"
    for bundle, stamp, detail in ((old, sound, OPENING + " but it did not"), (old, cautioned, EXACT),
                                  (new, sound, EXACT)):
        require(refusals(bundle, stamp, detail) == [True, True], f"{detail!r} passes beside the {bundle.name} root")
