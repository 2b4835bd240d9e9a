"""One sector goes bad in a segment's order of arrival. The archive is mended, has every stamp again, and is retired.

An auditor asks about it, is told to attach it, and asks again. `timeline` must then list every event.
With CONTROL=1 the bad sector is another one of that file, which holds stamps.
"""

import time
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, bad_sector, command, grow_to, own_cache, pages_of_rows, timeline, uploaded, verdict


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0], disks_mb=dict.fromkeys(range(6), 600))
    kept, archive, shelf = mine.archives[0], folder / "all", folder / "shelf"
    own_cache(folder / "operator")
    mine.settle()
    began = int(time.time())
    issued = set(grow_to(mine, 100_000))
    span = ["--from", f"@{began - 2}", "--to", f"@{int(time.time()) + 2}"]
    uploaded(mine, "the last")
    text("collect", archive, kept)

    segment = min((archive / "segments").glob("*.db"))
    bad_sector(segment, pages_of_rows(segment, b"" if CONTROL else b"\xfe" + (4096).to_bytes(8, "big"))[0])
    text("segments", "mend", archive)
    text("collect", archive, kept)
    assert issued <= timeline(archive, *span)[1]
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    uploaded(mine, "the mine goes on")
    text("collect", archive, kept)

    own_cache(folder / "auditor")
    assert timeline(archive, *span)[0] == 1
    text("segments", "attach", archive, shelf)
    code, listed, _ = timeline(archive, *span)
    require(issued <= listed,
            f"`timeline` leaves out {len(issued - listed)} of {len(issued)} events, with exit {code}. "
            f"The audit says {verdict(command('audit', archive))}")
