"""`seal --roster NEWER` leaves an archive that passes its own audit."""

from pathlib import Path

from _stamped import stamped_archive
from rig import BUILD, ask, require, run, text


def case(folder: Path) -> None:
    mine, archive = stamped_archive(folder, 5)
    text("audit", archive)
    text("roster", "place", "--mine", mine.authority, "post-1", "surface store")
    root = ask("seal", archive, "--roster", mine.roster)["root"]
    done = run(BUILD / "bin/meshtime", "audit", archive, "--root", root)
    require(done.returncode == 0, f"the archive is not sound: {done.stdout}")
