"""A stopped mirror's open file is cut short, as by a copy that ran out of room, or by `fsck`.

Right: `events` says that some are lost, and exits 1, as 0.5 did. With CONTROL=1 those bytes are zeroed instead.
"""

import os
from pathlib import Path

from rig import require, until
from rig.archives import CONTROL, command, uploaded, verdict
from rig.surface import events, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine, archive = one_gateway(folder, 4), folder / "all"
    for each in range(6):
        uploaded(mine, f"gas {each}")
        until(lambda: mirror_once(mine, archive)[0] == 0, "the mirror")
    mine.stop()
    before = events(archive)[1]
    file = max(archive.glob("segments/0*.open"))
    size = file.stat().st_size
    os.truncate(file, size // 2)
    if CONTROL:
        os.truncate(file, size)
    code, after, warning = events(archive)
    assert len(after) < len(before)
    print(verdict(command("audit", archive)), command("collect", folder / "backup", archive))
    require(code == 1 and bool(warning), f"`events` gives {len(after)} of {len(before)}, and exits {code} in silence")
