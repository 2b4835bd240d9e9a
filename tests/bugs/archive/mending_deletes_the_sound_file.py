"""A gateway's open file is closed, and one sector of the new segment does not hold. Devices have erased those records.

The open file is still in the folder, and sound, as replaced files stay for an hour. So the gateway's mending must
lose nothing. With CONTROL=1 the gateway is off, and `segments mend` meets the same bad sector.
"""

from pathlib import Path

from rig.archives import (CONTROL, bad_sector, key_of_log, on_no_device, own_cache, pages_of_rows, run_short_of_room,
                          timeline,
                          uploaded)
from rig import Mine, require, text, until, within


def case(folder: Path) -> None:
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(4), 24))
    kept = mine.archives[0]
    mine.settings[0]["gateway"] |= {"collector_key": str(mine.collector / "key")}
    mine.settle()
    old = {mine.stamp(2, f"old {each}")[0].id for each in range(100)}
    uploaded(mine, "the last old one")
    [sound] = (kept / "segments").glob("*.open")
    run_short_of_room(mine)

    if CONTROL:
        mine.stop(0)
    text("segments", "mend", kept)
    segment = min((kept / "segments").glob("*.db"))
    assert sound.exists()
    bad_sector(segment, pages_of_rows(segment, key_of_log(min(old)))[1])
    if CONTROL:
        text("segments", "mend", kept)
    else:
        until(lambda: not segment.exists(), "the gateway to mend it")
    within(30, lambda: old <= timeline(kept)[1])
    lost = on_no_device(mine, old - timeline(kept)[1])
    require(not lost, f"{len(lost)} issued stamps are in no archive and on no device. "
                      f"The sound file that had them {'is still there' if sound.exists() else 'was deleted'}")
