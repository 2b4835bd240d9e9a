"""One device's rows rot in an archive, of which 0.7 then makes a bundle. A later maker could give the same excerpt.

Right: it doubts the stamps that the archive does. With CONTROL=1 this release makes it.
"""

from pathlib import Path

from rig import BUILD, Mine, require, run
from rig.inquiry import CONTROL, collected, timeline
from rig.old_release import released, use
from segments import spoil


def case(folder: Path) -> None:
    use(old := released("0.7"))
    mine = Mine(folder, 4)
    mine.settle()
    for number in range(4):
        mine.stamp(number, "gas")
    archive = collected(mine)
    use(BUILD)
    spoil(archive, 1)
    run(old / "bin/meshtime", "seal", archive)
    run((BUILD if CONTROL else old) / "bin/meshtime", "bundle", archive, "--out", folder / "bundle")
    whole, cut = ({row["id"] for row in timeline(each)[0] if row["in_doubt"] == "1"}
                  for each in (archive, folder / "bundle/excerpt"))
    assert whole
    require(cut == whole, f"the excerpt lacks the doubt of {len(whole - cut)} stamps")
