"""The key of a following mirror is rotated as the manual says: `keygen --next`, `rotate`, and later `retire`.

The new key lies beside the old, and the mirror's roster names it. So events must go on reaching the surface.
With CONTROL=1 the old key is not retired. WAIT_S=600 waits for as long as the manual says.
"""

import os
import time
from pathlib import Path

from rig import ask, require, text, until, within
from rig.surface import CONTROL, follow, ids_in, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder)
    archive = folder / "all"
    mirror = follow(mine, archive)
    until(lambda: (archive / "taken").exists(), "the mirror")
    key = ask("roster", "keygen", "--next", "--device", mine.collector)["key"]
    text("roster", "rotate", "--mine", mine.authority, "collector", key)
    mine.install(0)
    until(lambda: (archive / "roster").read_bytes() == mine.roster.read_bytes(), "the mirror's roster")
    time.sleep(int(os.environ.get("WAIT_S", 10)))
    if not CONTROL:
        text("roster", "retire", "--mine", mine.authority, "collector")
        mine.install(0)
    time.sleep(5)

    alarm = mine.stamp(2, "methane")[0].id
    came = within(60, lambda: alarm in ids_in(archive))
    mirror.terminate()
    mirror.wait()
    code, said = mirror_once(mine, archive)
    require(came, f"no event reaches the mirror any more. Started again, it exits {code}: {said['remarks']}")
