"""Under version 0.3 a flag cleared while its accuser's disk was full. The accuser's later stamps show that it had.

A stamp from the time of the fault stays in doubt, and one of minutes later does not.
"""

import shutil
from pathlib import Path

from rig import require, rows, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_relied-on-again-of-0.3.tar.xz"), folder)
    text("timeline", folder / "archive", "--devices", 6, "--csv", folder / "rows.csv")
    during, after = sorted(rows(folder / "rows.csv"), key=lambda row: row["id"])
    require("on the signed word of device 3" in during["caution"], "the accusation is lost")
    require(not after["caution"], f"a sound stamp is in doubt: {after['caution']}")
