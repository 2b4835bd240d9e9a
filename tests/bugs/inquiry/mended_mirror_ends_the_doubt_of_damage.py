"""A mirror's archive loses the file that has the accusations of a device, and `segments mend` is run while its gateway
is out of reach. The device is then dug out, and its disk, which has a false stamp, is collected.

Right (docs/formats-inquiry.md, Findings): mending does not end the doubt while a gateway has yet to be read again.
With CONTROL=1 the archive is filled by `collect`, and not by `mirror`.
"""

import shutil
import time
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import require, text, until
from rig.archives import GATEWAY
from rig.inquiry import CONTROL, meshtime_run, timeline
from rig.surface import close_for_good, mirror_once


def case(folder: Path) -> None:
    mine, stamp = false_stamp(folder, gateways=[4])
    archive = folder / "archive"
    mine.settings[4]["gateway"]["listen"] = GATEWAY
    shutil.copy(mine.roster, mine.collector)
    mine.start(*range(SENSOR))

    def row_in(where: Path) -> dict[str, str]:
        text("collect", where, mine.devices[SENSOR])
        return next(each for each in timeline(where)[0] if each["id"] == stamp)

    def has_the_flag() -> bool:
        time.sleep(3)
        meshtime_run("collect", archive, mine.archives[4]) if CONTROL else mirror_once(mine, archive)
        shutil.rmtree(folder / "trial", ignore_errors=True)
        return "flagged" in row_in(shutil.copytree(archive, folder / "trial"))["caution"]

    until(has_the_flag, "the accusations")
    mine.stop()
    close_for_good(archive)
    min(archive.glob("segments/0*.db")).unlink()
    meshtime_run("segments", "mend", archive)
    row = row_in(archive)
    order = meshtime_run("compare", stamp, folder / "gas.record", "--archive", archive)
    require(row["in_doubt"] == "1", f"the mended mirror has no doubt of it, and `timeline` exits "
                                    f"{timeline(archive)[1].returncode}. `compare` says: {order.stdout}")
