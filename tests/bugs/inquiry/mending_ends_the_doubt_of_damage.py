"""An archive loses the file that has the accusations of a device, whose false stamp is in a later file.

`timeline` puts that stamp in doubt, and still must after `segments mend`, until its disks or a backup are read
again. With CONTROL=1 nothing is lost.
"""

import shutil
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import require, text
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.surface import close_for_good


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder)
    archive = folder / "archive"
    text("collect", archive, *mine.devices[:SENSOR])
    text("collect", archive, mine.devices[SENSOR])
    close_for_good(archive)
    text("collect", folder / "backup", archive)
    sound = timeline(archive)[0]
    if not CONTROL:
        min(archive.glob("segments/0*.db")).unlink()
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    assert row["in_doubt"] == "1"
    meshtime_run("segments", "mend", archive)
    [row] = [each for each in timeline(archive)[0] if each["id"] == stamp]
    require(row["in_doubt"] == "1", f"the mended archive has no doubt of it ({row['caution']!r})")
    for name, sources in (("disks", mine.devices), ("backup", [folder / "backup"])):
        refilled = shutil.copytree(archive, folder / f"with its {name}")
        meshtime_run("collect", refilled, *sources)
        require(timeline(refilled)[0] == sound, f"with its {name} it is not as it was: {timeline(refilled)[0]}")
