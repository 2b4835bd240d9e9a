"""A device stamps as it starts, and its counter steps before it has a link. No note gives that stamp a false time."""

from pathlib import Path

from _tunnel import collected, false_times
from rig import require, rows, text


def case(folder: Path) -> None:
    archive, stamps = collected(folder, 180, """
        {at_s = 100, do = "kill", devices = [9], for_s = 10},
        {at_s = 105, do = "cut", where = ["drive@255"], for_s = 10},
        {at_s = 111, do = "burst", devices = [9], stamps_each = 1, within_s = 0.1},
        {at_s = 113, do = "clock_fault", devices = [9], step_us = 50_000, for_s = 1}""")
    text("reconcile", archive)
    require(not false_times(archive, stamps), "its proven time is false")
    (row,) = rows(archive.with_suffix(".csv"))
    require(row["time"] and "not proven" in row["caution"], f"it has no estimate: {row}")
