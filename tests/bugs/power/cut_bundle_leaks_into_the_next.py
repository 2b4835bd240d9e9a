"""The power fails while `bundle` writes two devices' records onto an empty stick. The stick still looks empty, and
`bundle` is run on it again, for one device only.

Right: a bundle for which it exits 0 verifies, and holds nothing else. With CONTROL=1 there is no first run.
"""

import shutil
import subprocess
from pathlib import Path

from rig import SOURCE, require, rows, run, text, until
from rig.volatile_disks import COMMAND, CONTROL, Disk, power_off


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.4.tar.xz", folder / "sample")
    archive, stick = folder / "archive", Disk(folder / "stick")
    text("collect", archive, folder / "sample/daemons/archive")
    if not CONTROL:
        stick.hold("verifier:*", skip=10)
        first = subprocess.Popen([COMMAND, "bundle", archive, "--devices", "1,2", "--out", stick.folder])
        until(stick.hits, "the middle of the bundle")
        power_off([stick], [first])
        stick.power_on()
        assert not run("ls", stick.folder).stdout

    if run(COMMAND, "bundle", archive, "--devices", 1, "--out", stick.folder).returncode != 0:
        return print("it is refused")
    shown = {row["id"] for row in rows(stick.folder / "timeline.csv")}
    others = {row["id"] for file in stick.folder.rglob("timeline.csv") for row in rows(file)} - shown
    audit = run(COMMAND, "audit", stick.folder)
    require(audit.returncode == 0 and not others,
            f"the stick also has {len(others)} events that were not chosen, and `audit` exits {audit.returncode}: "
            f"{audit.stderr.splitlines()[:1]}")
