"""Under version 0.3 a flag cleared while its accuser's disk was full. A stamp of minutes later is not in doubt."""

import shutil
from pathlib import Path

from rig import require, rows, text


def case(folder: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("_lost-clearing-of-0.3.tar.xz"), folder)
    text("timeline", folder / "archive", "--csv", folder / "rows.csv")
    late = max(rows(folder / "rows.csv"), key=lambda row: int(row["earliest_ns"] or 0))
    require(late["in_doubt"] == "0", f"a sound stamp is in doubt: {late['caution']}")
