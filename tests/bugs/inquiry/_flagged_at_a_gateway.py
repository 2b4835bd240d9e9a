"""The mine of `_flagged_sensor`, whose gateway has archived the accusations, and is no accuser itself."""

import shutil
import time
from pathlib import Path

from _flagged_sensor import SENSOR, false_stamp
from rig import text, until
from rig.archives import GATEWAY
from rig.inquiry import meshtime_run, timeline

DEVICE = 4


class Flagged:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.mine, self.stamp = false_stamp(folder, [DEVICE], lambda mine: mine.cut([SENSOR], [DEVICE]))
        self.own = self.mine.archives[DEVICE]
        self.mine.settings[DEVICE]["gateway"]["listen"] = GATEWAY
        shutil.copy(self.mine.roster, self.mine.collector)
        self.mine.start(*range(SENSOR))
        until(lambda: time.sleep(2) or "flagged" in self.row_with_the_sensor(self.own)["caution"], "the accusations")

    def row_with_the_sensor(self, archive: Path) -> dict[str, str]:
        """The false stamp's, in a new archive of that one and the sensor's disk."""
        trial = self.folder / "trial"
        shutil.rmtree(trial, ignore_errors=True)
        meshtime_run("collect", trial, archive, self.mine.devices[SENSOR])
        return self.row_in(trial)

    def row_in(self, archive: Path) -> dict[str, str]:
        return next(each for each in timeline(archive)[0] if each["id"] == self.stamp)

    def dig_out(self, archive: Path) -> tuple[bool, str]:
        """Collects the sensor's disk. Gives whether the false stamp is in doubt, and what the commands say."""
        text("collect", archive, self.mine.devices[SENSOR])
        order = meshtime_run("compare", self.stamp, self.folder / "gas.record", "--archive", archive)
        return self.row_in(archive)["in_doubt"] == "1", (
            f"`timeline` exits {timeline(archive)[1].returncode}, and `compare` {order.returncode}: {order.stdout}")
