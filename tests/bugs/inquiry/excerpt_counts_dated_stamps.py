"""Notes date the stamps of a mine's first second. An excerpt of a later span cannot tell, and says "at most"."""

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
    said = "".join(ask("timeline", excerpt, *span, "--csv", folder / "rows.csv")["warnings"])
    require(whole <= cut and f"not listed: at most {cut}." in said, f"{whole} have no time, but: {said}")
