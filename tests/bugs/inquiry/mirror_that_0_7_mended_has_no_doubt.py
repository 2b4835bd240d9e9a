"""Under 0.7, a mirror's archive loses the file that has the accusations of a device, and is mended while its gateway is
out of reach. This release then collects the device's disk, which has a false stamp.

Right (docs/formats-archive.md, An archive): a mending by 0.7 owes all that is above it, so the stamp is in doubt.
With CONTROL=1 this release mends it.
"""

import time
from pathlib import Path

from _flagged_at_a_gateway import Flagged
from rig import BUILD, require, run, until
from rig.archives import noted_s
from rig.inquiry import CONTROL
from rig.old_release import released, use
from rig.surface import close_for_good, mirror_words


def case(folder: Path) -> None:
    old = released("0.7")
    use(old)
    flagged, archive = Flagged(folder), folder / "archive"
    mirror = old / "bin/meshtime", *mirror_words(flagged.mine, archive)[1:]
    until(lambda: time.sleep(1) or run(*mirror).returncode == 0 and noted_s(archive), "the mirror")
    flagged.mine.stop()
    close_for_good(archive)
    assert "flagged" in flagged.row_with_the_sensor(archive)["caution"]
    min(archive.glob("segments/0*.db")).unlink()
    run((BUILD if CONTROL else old) / "bin/meshtime", "segments", "mend", archive)
    use(BUILD)
    is_in_doubt, said = flagged.dig_out(archive)
    require(is_in_doubt, f"the mirror that 0.7 mended has no doubt of it. {said}")
