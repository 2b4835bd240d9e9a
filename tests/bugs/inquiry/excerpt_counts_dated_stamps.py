"""Notes date the stamps of a mine's first second. An excerpt of a later span does not say that they may be in it."""

from pathlib import Path

from _tunnel import SECOND, START, collected
from rig import ask, require, text


def case(folder: Path) -> None:
    archive, _ = collected(folder, 140, """
        {at_s = 1, do = "burst", devices = [5], stamps_each = 3, within_s = 0.1},
        {at_s = 120, do = "burst", devices = [5], stamps_each = 1}""")
    span, excerpt = ("--from", START + 100 * SECOND), folder / "excerpt"
    text("reconcile", archive)
    text("export", archive, *span, "--out", excerpt)
    whole, cut = (ask("timeline", each, *span, "--csv", folder / "rows.csv")["timeless"] for each in (archive, excerpt))
    require(whole == cut, f"the archive counts {whole} stamps with no time, and its excerpt {cut}")
