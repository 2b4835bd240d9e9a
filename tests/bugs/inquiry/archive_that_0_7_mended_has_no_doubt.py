"""Under 0.7, an archive loses the file that has the accusations of a device, and is mended. This release then reads it.

Right (docs/formats-inquiry.md, Findings): its list says that it was mended, and no source has been read since, so
the device's false stamp is in doubt. With CONTROL=1 this release mends it.
"""

from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import BUILD, require, run, text
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.old_release import released, use
from rig.surface import close_for_good


def case(folder: Path) -> None:
    old = released("0.7")
    use(old)
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    min(archive.glob("segments/0*.db")).unlink()
    run((BUILD if CONTROL else old) / "bin/meshtime", "segments", "mend", archive)
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    order = meshtime_run("compare", stamp, folder / "gas.record", "--archive", archive)
    require(row["in_doubt"] == "1", f"the archive that 0.7 mended has no doubt of it: {order.stdout}")
