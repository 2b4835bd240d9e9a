"""A sector goes bad in the open file of `mirror --follow --relieve`. Then it relieves the gateway, and is restarted.

It must first read every record back from its own disk, so the gateway must keep or resend those of the bad sector.
The gateway is restarted only so that the mirror need not wait its hour. With CONTROL=1 there is no bad sector.
"""

import signal
import subprocess
from pathlib import Path

from rig.archives import (COMMAND, CONTROL, GATEWAY, bad_sector, command, key_of_log, on_no_device, own_cache,
                          pages_of_rows, run_short_of_room, states, timeline, uploaded)
from rig import Mine, confirmed, require, text, until


def case(folder: Path) -> None:
    own_cache(folder)
    mine, surface = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(4), 24)), folder / "all"
    kept = mine.archives[0]
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0, "collector_key": str(mine.collector / "key")}
    mine.settle()
    words = ["mirror", confirmed(surface), "--key", mine.collector, "--gateway", GATEWAY]
    mirror = subprocess.Popen([*map(str, (COMMAND, *words, "--follow", "--relieve"))], stdout=subprocess.DEVNULL)
    old = {mine.stamp(2, f"old {each}")[0].id for each in range(100)}
    uploaded(mine, "the last old one")
    until(lambda: old <= timeline(surface)[1], "the mirror")

    [file] = (surface / "segments").glob("*.open")
    if not CONTROL:
        bad_sector(file, pages_of_rows(file, key_of_log(min(old)))[1])
    text("segments", "mend", kept)
    mine.stop(0)
    mine.start(0)
    until(lambda: "retired" in states(kept), "the relief")
    mirror.send_signal(signal.SIGTERM)
    assert mirror.wait() == 0

    run_short_of_room(mine)
    command(*words)
    lost = on_no_device(mine, old - timeline(surface)[1] - timeline(kept)[1])
    require(not lost, f"{len(lost)} issued stamps are in no archive and on no device")
