"""post-1 stamps an all clear, and post-2 a shot. The authority then swaps the two names, and the auditor collects the
disks under the newest roster, as docs/auditing.md says.

Right: the authority "cannot quietly change the past". A record binds its roster's names, so the answers keep the name
of the time, or mark the change as they do for a place.
CONTROL=1 renames nothing.
"""

import time
from pathlib import Path

from rig import Mine, require, rows, text
from rig.inquiry import CONTROL, collected, second_verifier, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    clear, = mine.stamp(1, "all clear")
    shot, = mine.stamp(2, "shot")
    time.sleep(3)
    mine.stop()
    for old, new in [] if CONTROL else [("post-1", "spare"), ("post-2", "post-1"), ("spare", "post-2")]:
        text("roster", "rename", "--mine", mine.authority, old, new)
    archive = collected(mine)
    print(text("seal", archive), text("audit", archive), text("verify", shot.id, "--archive", archive),
          text("compare", clear.id, shot.id, "--archive", archive),
          text("bundle", archive, "--devices", "post-2", "--out", folder / "bundle"), sep="\n")
    row, = (each for each in timeline(archive)[0] if each["label"] == "shot")
    bundled = [each["label"] for each in rows(folder / "bundle/timeline.csv")]
    require("post-2" in " ".join(row.values()) and "shot" in bundled,
            f"post-2's shot is given to {row['name']!r} with the caution {row['caution']!r}. The sealed bundle of "
            "post-2 "
            f"has {bundled}, and is {second_verifier(folder / 'bundle')}")
