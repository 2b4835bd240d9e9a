"""Every segment of an archive is retired, so that it holds no log. That is no fault."""

from pathlib import Path

from _tunnel import collected
from rig import BUILD, confirmed, require, run, text
from segments import drop


def case(folder: Path) -> None:
    archive, _ = collected(folder, 100, '{at_s = 70, do = "burst", devices = [6, 7], stamps_each = 5, within_s = 5}')
    # A gateway may have had only stamps.
    drop(archive, lambda item: item.key[:1] != b"E" or item.key[13] > 0)
    text("segments", "mend", archive)
    text("seal", archive)
    before = text("timeline", archive)
    text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    text("seal", archive)
    done = run(BUILD / "bin/meshtime", "audit", archive)
    require(done.returncode == 0 and "INCOMPLETE" in done.stdout, f"the audit says: {done.stdout}")
    require("retired" in run(BUILD / "bin/meshtime", "bundle", archive, "--out", folder / "bundle").stderr,
            "`bundle` does not say where the records are")
    text("segments", "attach", archive, folder / "shelf")
    require(text("timeline", archive) == before, "they did not all come back")
    text("audit", archive)
