"""A sound device stamps while it is alone for minutes. Once it is back, `reconcile` bounds that stamp."""

from pathlib import Path

from _tunnel import collected
from rig import require, rows, text


def case(folder: Path) -> None:
    archive, _ = collected(folder, 400, """
        {at_s = 100, do = "cut", where = ["drive@255"], for_s = 200},
        {at_s = 220, do = "burst", devices = [9], stamps_each = 1}""")
    text("reconcile", archive)
    text("timeline", archive, "--csv", folder / "rows.csv")
    (row,) = rows(folder / "rows.csv")
    require(row["true_earliest_ns"] and row["in_doubt"] == "0", f"it has no proven time: {row['caution']}")
