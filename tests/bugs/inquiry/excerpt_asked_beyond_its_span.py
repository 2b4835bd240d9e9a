"""An excerpt of one device is asked for the events of all. It does not answer as if it had them."""

from pathlib import Path

from _stamped import stamped_archive
from rig import BUILD, require, run, text


def case(folder: Path) -> None:
    _, archive = stamped_archive(folder, 10)
    excerpt = folder / "excerpt"
    text("seal", archive)
    text("export", archive, "--devices", "post-1", "--out", excerpt)
    timeline = ["--json", "timeline", excerpt, "--csv", folder / "events.csv"]
    text(*timeline, "--devices", "post-1")
    require(run(BUILD / "bin/meshtime", *timeline).returncode == 1, "it gives no sign that events are left out")
