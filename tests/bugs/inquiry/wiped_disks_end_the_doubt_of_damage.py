"""An archive loses the file that has the accusations of a device, whose false stamp is in a later file. The accusers'
disks have been wiped since. It is mended, and all the disks are collected again.

Right (docs/formats-inquiry.md, Findings): no neighbour's journal is whole, so the stamp stays in doubt. The disks that
still have those journals end the debt.
"""

import shutil
import signal
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import BUILD, must, require, text
from rig.inquiry import meshtime_run, timeline
from rig.surface import close_for_good


def case(folder: Path, first_reader: Path = BUILD) -> None:
    mine, stamp = false_stamp(folder)
    archive, accusers = folder / "archive", mine.devices[:SENSOR]

    def row_in(where: Path) -> dict[str, str]:
        return next(each for each in timeline(where)[0] if each["id"] == stamp)

    whole = [shutil.copytree(each, folder / "images" / each.name, ignore=shutil.ignore_patterns("socket", "feed"))
             for each in accusers]
    must(first_reader / "bin/meshtime", "collect", archive, *accusers)
    close_for_good(archive)
    text("collect", archive, mine.devices[SENSOR])
    assert "flagged" in row_in(archive)["caution"]
    for each in range(SENSOR):
        mine.wipe(each)
    mine.start(*range(SENSOR))
    mine.stop(how=signal.SIGTERM)

    min(archive.glob("segments/0*.db")).unlink()
    meshtime_run("segments", "mend", archive)
    assert row_in(archive)["in_doubt"] == "1"
    meshtime_run("collect", folder / "new", archive, *mine.devices)
    for _ in range(2):
        text("collect", archive, *mine.devices)
    for each in (archive, folder / "new"):
        order = meshtime_run("compare", stamp, folder / "gas.record", "--archive", each)
        require(row_in(each)["in_doubt"] == "1", f"the wiped disks end the doubt in {each.name}: {order.stdout}")
    text("collect", archive, *whole, *mine.devices)
    caution = row_in(archive)["caution"]
    require("flagged" in caution and "may be missing" not in caution, f"the whole disks pay nothing: {caution}")
