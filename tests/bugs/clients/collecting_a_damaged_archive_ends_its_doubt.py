"""An archive loses the file that has the accusations of a device, whose false stamp is in a later file. It is then
collected into a new one, as docs/formats-inquiry.md advises for a broken archive.

Right: the new archive, which knows that its source was damaged, gives that stamp no order either.
With CONTROL=1 nothing is lost.
"""

import sys
from pathlib import Path

from rig import SOURCE, require, text
from rig.inquiry import CONTROL, meshtime_run
from rig.surface import close_for_good

sys.path.append(str(SOURCE / "tests/bugs/inquiry"))
from _flagged_sensor import SENSOR, false_stamp  # noqa: E402


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive, new = folder / "archive", folder / "new"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    assert "cannot tell" in text("compare", stamp, folder / "gas.record", "--archive", archive, code=1)
    meshtime_run("collect", new, archive)
    done = meshtime_run("compare", stamp, folder / "gas.record", "--archive", new)
    require("came before" not in done.stdout,
            f"`compare` exits {done.returncode} with a false order in the new archive: {done.stdout}{done.stderr}")
