"""The clock of device 8 stepped, and it accused four sound neighbours. A fall left only its disk and that of device 7.

Right: the stamps of 7 have a caution, and are not in doubt.
"""

import shutil
from pathlib import Path

from rig import require, rows, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_accuser-of-many.tar.xz"), folder)
    text("timeline", folder / "archive", "--csv", folder / "rows.csv", code=1)
    accused = [row for row in rows(folder / "rows.csv") if row["device"] == "7" and "was accused" in row["caution"]]
    assert accused
    doubted = [row["caution"] for row in accused if row["in_doubt"] == "1"]
    require(not doubted, f"{len(doubted)} sound stamps are in doubt: {doubted[:1]}")
