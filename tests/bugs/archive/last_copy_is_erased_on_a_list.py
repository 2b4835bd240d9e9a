"""A gateway gave its old records up to the surface archive two days ago. A sector of that archive has since gone bad.

Devices may erase retired records only within 30 hours of a reading of them from the copy that remains. Today's
`mirror --relieve` reads none of them, so the devices must keep what is now the last copy.
The two commands of two days ago run under faketime. With CONTROL=1 today's mirror has no `--relieve`.
"""

from pathlib import Path

from rig.archives import (CONTROL, GATEWAY, at_another_time, bad_sector, command, key_of_log, on_no_device,
                          own_cache, pages_of_rows, run_short_of_room, states, timeline, uploaded)
from rig import Mine, confirmed, require, until


def case(folder: Path) -> None:
    own_cache(folder)
    mine, surface = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(4), 24)), folder / "all"
    kept = mine.archives[0]
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 1, "collector_key": str(mine.collector / "key")}
    mine.settle()
    old = {mine.stamp(2, f"old {each}")[0].id for each in range(100)}
    uploaded(mine, "the last old one")
    mirror = ["mirror", surface, "--key", mine.collector, "--gateway", GATEWAY]
    until(lambda: command(*mirror).returncode == 0, "the mirror")
    at_another_time("-4d", "segments", "mend", kept)
    at_another_time("-2d", "collect", confirmed(surface), kept, "--keep-days", 1)
    assert states(kept) == ["retired"] and old <= timeline(surface)[1]

    [segment] = (surface / "segments").glob("*.db")
    bad_sector(segment, pages_of_rows(segment, key_of_log(min(old)))[0])
    rotten = old - timeline(surface)[1]
    assert rotten and not on_no_device(mine, rotten)
    done = command(*mirror, *([] if CONTROL else ["--relieve"]))
    run_short_of_room(mine)
    lost = on_no_device(mine, rotten) - timeline(surface)[1] - timeline(kept)[1]
    require(not lost,
            f"{len(lost)} issued stamps are in no archive and on no device. The mirror gave exit {done.returncode}")
