"""One device's rows rot in an archive, and 0.7 seals what is left. Nothing changes it after that.

Right: a bundle of it is cut from that root, as 0.7's is. With CONTROL=1 nothing rots. $OLD is the build folder of 0.7.
"""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, require, run
from rig.inquiry import CONTROL, collected, meshtime_run, second_verifier, timeline
from rig.old_release import released, use
from segments import spoil


def case(folder: Path) -> None:
    old = Path(os.environ["OLD"]) if "OLD" in os.environ else released("0.7")
    use(old)
    mine = Mine(folder, 4)
    mine.settle()
    for number in range(4):
        mine.stamp(number, "gas")
    archive = collected(mine)
    use(BUILD)
    if not CONTROL:
        spoil(archive, 1)
    root = json.loads(run(old / "bin/meshtime", "--json", "seal", archive).stdout)["root"]
    run(old / "bin/meshtime", "bundle", archive, "--out", folder / "old")
    for each in (archive, folder / "old"):
        done = meshtime_run("audit", each, "--root", root)
        require(root in done.stdout and "neither sealed" not in done.stderr, f"{each.name} fails: {done.stderr}")
    said = meshtime_run("bundle", archive, "--out", folder / "new").stdout
    require("neither sealed" not in meshtime_run("audit", folder / "new", "--root", root).stderr,
            f"the bundle is not cut from the seal: {said}")
    rows = timeline(archive)[0]
    assert any(row["in_doubt"] == "1" for row in rows) != CONTROL
    require(timeline(folder / "new/excerpt")[0] == rows, "its excerpt drops the doubt")
    require(second_verifier(folder / "new").startswith("VERIFIED"), second_verifier(folder / "new"))
