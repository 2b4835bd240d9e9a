"""A timeline of one device leaves out another that had its number before a merge."""

from pathlib import Path

from _one_number import merged
from rig import require, rows, text


def case(folder: Path) -> None:
    _, archive, _ = merged(folder)
    text("timeline", archive, "--devices", "fan", "--csv", folder / "fan.csv")
    names = {row["name"] for row in rows(folder / "fan.csv")}
    require("fan" in names, "the device's own stamps are left out")
    require(names == {"fan"}, "it lists the other device too")
