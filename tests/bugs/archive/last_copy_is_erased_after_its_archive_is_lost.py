"""A gateway gives its old records up to the surface archive, which is then lost. The devices run short of room.

Right: they keep what is now the last copy. With CONTROL=1 that archive was last read two days ago.
"""

import shutil
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, at_another_time, on_no_device, own_cache, run_short_of_room, states, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, surface = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(4), 24)), folder / "all"
    kept = mine.archives[0]
    mine.settings[0]["gateway"] |= {"collector_key": str(mine.collector / "key")}
    mine.settle()
    old = {mine.stamp(2, f"old {each}")[0].id for each in range(20)}
    uploaded(mine, "the last old one")
    at_another_time("-4d", "segments", "mend", kept)
    words = ("collect", confirmed(surface), kept, "--keep-days", 0)
    at_another_time("-2d", *words) if CONTROL else text(*words)
    assert states(kept) == ["retired"], states(kept)
    assert not on_no_device(mine, old)

    shutil.rmtree(surface)
    run_short_of_room(mine)
    lost = on_no_device(mine, old)
    require(not lost, f"{len(lost)} stamps were erased after their only archive was lost")
