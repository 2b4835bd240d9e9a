"""A reconciled archive is retired. Its notes are no fault, and count again once its segments are back."""

from pathlib import Path

from _tunnel import collected
from rig import BUILD, confirmed, require, run, text


def case(folder: Path) -> None:
    archive, _ = collected(folder, 150, '{at_s = 2, do = "burst", devices = [6, 7], stamps_each = 40, within_s = 100}')
    text("reconcile", archive)
    assert any(archive.glob("notes/*/*.note"))
    text("seal", archive)
    before = text("timeline", archive)
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    for command in ("audit", "timeline"):
        done = run(BUILD / "bin/meshtime", command, archive)
        require("retired" in (said := done.stdout + done.stderr) and "damaged" not in said, f"{command} says: {said}")
    require("INCOMPLETE" in text("audit", archive), "the audit does not say that something is retired")
    text("segments", "attach", archive, folder / "shelf")
    require(text("timeline", archive) == before, "the notes no longer count")
