"""An archive has retired its older segments. A device is mislaid, and is revoked with `--archive A --all`.

Right: its retired records stay trusted too, or the command says that it left them out.
With CONTROL=1, the segments are attached first.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, require, run, text


def case(folder: Path) -> None:
    mine = Mine(folder, 5, voters=range(4))
    archive, shelf, control = folder / "all", folder / "shelf", os.environ.get("CONTROL") == "1"
    mine.settle()
    old = [mine.stamp(4, f"old {turn}")[0] for turn in range(5)]
    mine.stop()
    text("collect", archive, mine.devices[4])
    text("segments", "retire", archive, shelf, "--keep-days", 0)
    if control:
        text("segments", "attach", archive, shelf)
    done = run(BUILD / "bin/meshtime", "roster", "revoke", "post-4", "--mine", mine.authority, "--archive", archive,
               "--all")
    if not control:
        text("segments", "attach", archive, shelf)
    doubted = sum(run(BUILD / "bin/meshtime", "verify", stamp.id, "--archive", archive, "--roster",
                      mine.roster).returncode != 0 for stamp in old)
    said = done.stdout + done.stderr
    require(not doubted or done.returncode or "In doubt" in said or "segment" in said,
            f"{doubted} of {len(old)} archived stamps are in doubt, and the command named none: {said}")
