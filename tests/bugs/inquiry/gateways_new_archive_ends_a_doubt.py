"""`collect --free` takes the accusations of a device off its neighbours' disks, and the gateway's archive is lost.
The mirror's archive then loses the file that has them. The mirror mends it, and reads the gateway's new archive.

Right (docs/formats-inquiry.md, Findings): that never had the journals, so the device's false stamp stays in doubt.
With CONTROL=1 the gateway keeps its archive, which brings the accusations back.
"""

import shutil
import time
from pathlib import Path

from _flagged_at_a_gateway import DEVICE, Flagged
from _flagged_sensor import SENSOR
from rig import confirmed, require, text, until
from rig.archives import noted_s
from rig.inquiry import CONTROL
from rig.surface import close_for_good, mirror_once


def case(folder: Path) -> None:
    flagged, archive = Flagged(folder), folder / "archive"
    mine = flagged.mine
    until(lambda: mirror_once(mine, archive)[0] == 0 and noted_s(archive), "the mirror")
    text("collect", confirmed(folder / "visit"), *mine.devices[:SENSOR], "--key", mine.collector, "--free")
    mine.stop(DEVICE)
    if not CONTROL:
        shutil.rmtree(flagged.own)
    close_for_good(archive)
    assert flagged.row_with_the_sensor(archive)["in_doubt"] == "1"
    min(archive.glob("segments/0*.db")).unlink()
    assert flagged.row_with_the_sensor(archive)["in_doubt"] == "1"
    lost_s = time.time()
    mine.start(DEVICE)
    until(lambda: time.sleep(2) or mirror_once(mine, archive) and noted_s(archive) > lost_s, "the next reading")
    mine.stop()
    is_in_doubt, said = flagged.dig_out(archive)
    require(is_in_doubt, f"the gateway's new archive ends the doubt. {said}")
