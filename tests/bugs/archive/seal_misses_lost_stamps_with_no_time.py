"""An old segment is retired. Later a device that is alone makes 30 stamps with no time, which are archived and sealed.

The files that hold them are deleted, and the archive is mended. `audit --root` must say that they are gone.
With CONTROL=1 nothing was retired.
"""

import re
import time
from pathlib import Path

from rig import archived, ask, confirmed, require, text, until
from rig.archives import CONTROL, command, own_cache, uploaded, verdict
from rig.surface import mirror_once, one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = one_gateway(folder, 6), folder / "all"

    def take() -> None:
        assert mirror_once(mine, archive)[0] == 0
        text("segments", "mend", archive)

    uploaded(mine, "last year")
    take()
    if not CONTROL:
        text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    time.sleep(130)
    mine.cut([5], range(5))
    mine.stop(5)
    mine.forget_readings()
    mine.start(5)
    time.sleep(62)
    stamps = [mine.stamp(5, f"alone {number}")[0] for number in range(30)]
    assert not any(each.answer.interval for each in stamps)
    take()

    first = max(archive.glob("segments/0*.list")).name.split("-")[1]
    mine.heal()
    until(lambda: sum(label.startswith("alone") for label in archived(mine.archives[0])) == 30, "the upload")
    take()
    root = ask("seal", archive)["root"]

    for file in archive.glob("segments/0*"):
        if file.name >= first:
            file.unlink()
    text("segments", "mend", archive)
    assert not any(label.startswith("alone") for label in archived(archive))
    audit = command("audit", archive, "--full", "--root", root)
    gone = re.search(r"left out: device 5 \(post-5\): (\d+) items", audit.stdout)
    require(gone and int(gone[1]) >= 30,
            f"30 sealed stamps are gone, and `audit --root` exits {audit.returncode}: {verdict(audit)}")
