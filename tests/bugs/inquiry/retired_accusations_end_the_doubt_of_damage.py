"""The segment with the accusations of a device is retired, which repeats them in a later file. That file is lost.
The device is then dug out, and its disk, which has a false stamp, is collected.

Right (docs/formats-inquiry.md, Findings): no source that had the accusations was read, so the stamp stays in doubt.
With CONTROL=1 `segments mend` is run before that `collect`.
"""

from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import confirmed, require, text
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"

    def order() -> tuple[int, str]:
        done = meshtime_run("compare", folder / "all clear.record", folder / "gas.record", "--archive", archive)
        return done.returncode, done.stdout

    text("collect", archive, *mine.devices[:SENSOR])
    close_for_good(archive)
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    close_for_good(archive)
    assert "flagged" in order()[1]
    [later] = archive.glob("segments/0*.db")
    later.unlink()
    assert order()[0] == 1
    if CONTROL:
        meshtime_run("segments", "mend", archive)
    text("collect", archive, mine.devices[SENSOR])
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    require(row["in_doubt"] == "1", "the doubt has ended, and `compare` exits {}: {}".format(*order()))
