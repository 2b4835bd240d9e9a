"""A gateway's archive loses the file that has the accusations of a device, whose neighbours a fall has since destroyed.
It is mended, and a mirror reads it. The device is dug out, and its disk has a false stamp.

Right (docs/formats-inquiry.md, Findings): the stamp is in doubt in the gateway's archive, and taking that into another
does not end the doubt. With CONTROL=1 the other is filled by `collect`, and not by `mirror`.
"""

from pathlib import Path

from _flagged_at_a_gateway import DEVICE, Flagged
from rig import require, until
from rig.inquiry import CONTROL, meshtime_run
from rig.surface import close_for_good, mirror_once


def case(folder: Path) -> None:
    flagged, archive = Flagged(folder), folder / "archive"
    mine = flagged.mine
    mine.stop()
    close_for_good(flagged.own)
    min(flagged.own.glob("segments/0*.db")).unlink()
    meshtime_run("segments", "mend", flagged.own)
    mine.start(DEVICE)
    if CONTROL:
        meshtime_run("collect", archive, flagged.own)
    else:
        until(lambda: mirror_once(mine, archive)[1]["read"], "the mirror")
    mine.stop()
    assert flagged.row_with_the_sensor(flagged.own)["in_doubt"] == "1"
    is_in_doubt, said = flagged.dig_out(archive)
    require(is_in_doubt, f"the mirror has no doubt of it. {said}")
