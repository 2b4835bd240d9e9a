"""The devices' folders are copied before one is flagged. Their disks are collected after it, and the archive then loses
the file that has the accusations. It is mended, and the older copies are collected, as nothing else is left.

Right (docs/formats-inquiry.md, Findings): they end before what the archive had, so the false stamp stays in doubt.
With CONTROL=1 the disks themselves are collected again, and bring the accusations back.
"""

import shutil
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import Mine, require, text
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    archive, copies = folder / "archive", folder / "copies"

    def copy(mine: Mine) -> None:
        for number, device in enumerate(mine.devices[:SENSOR]):
            (copies / device.name).mkdir(parents=True)
            with mine.paused(number):
                for file in (*device.glob("store.db*"), device / "roster"):
                    shutil.copy(file, copies / device.name)

    def is_in_doubt() -> bool:
        [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
        return row["in_doubt"] == "1"

    mine, stamp = false_stamp(folder, beforehand=copy)
    text("collect", archive, *mine.devices[:SENSOR])
    close_for_good(archive)
    text("collect", archive, mine.devices[SENSOR])
    assert is_in_doubt()
    min(archive.glob("segments/0*.db")).unlink()
    meshtime_run("segments", "mend", archive)
    assert is_in_doubt()
    text("collect", archive, *(mine.devices[:SENSOR] if CONTROL else [copies]))
    order = meshtime_run("compare", stamp, folder / "gas.record", "--archive", archive)
    require(is_in_doubt(), f"the older copies end the doubt, and `compare` exits {order.returncode}: {order.stdout}")
