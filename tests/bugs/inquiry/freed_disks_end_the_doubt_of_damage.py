"""`collect --free` takes the accusations of a device off its neighbours' disks, and the archive then loses that file.
The device's false stamp is in a later file. The archive is mended, and all the disks are collected again.

Right (docs/formats-inquiry.md, Findings): no neighbour's journal is whole, so the stamp stays in doubt.
With CONTROL=1 nothing is freed, so the disks bring the accusations back.
"""

from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import confirmed, require, text
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = confirmed(folder / "archive")
    mine.start(*range(SENSOR))
    text("collect", archive, *mine.devices[:SENSOR], "--key", mine.collector, *([] if CONTROL else ["--free"]))
    mine.stop()
    close_for_good(archive)
    text("collect", archive, mine.devices[SENSOR])

    def is_in_doubt() -> bool:
        [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
        return row["in_doubt"] == "1"

    assert is_in_doubt()
    min(archive.glob("segments/0*.db")).unlink()
    meshtime_run("segments", "mend", archive)
    assert is_in_doubt()
    text("collect", archive, *mine.devices)
    order = meshtime_run("compare", stamp, folder / "gas.record", "--archive", archive)
    require(is_in_doubt(), f"the emptied disks end the doubt, and `compare` exits {order.returncode}: {order.stdout}")
