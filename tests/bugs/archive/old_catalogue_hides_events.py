"""An auditor asks about an archive. It is later lost, and made again at the same path, of the gateway and the backup.

In time its segments are retired, and an accident's are attached again for an inquiry. The auditor's `timeline` of that
span must list its events. With CONTROL=1 she deletes her cache first. It takes about seven minutes.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, confirmed, must, require, text
from rig.archives import CONTROL, command, grow_to, own_cache, states, timeline, uploaded


def case(folder: Path) -> None:
    operator, auditor = folder / "operator", folder / "auditor"
    mine = Mine(folder, 6, gateways=[0], disks_mb=dict.fromkeys(range(6), 600))
    kept, archive, backup, shelf = mine.archives[0], folder / "all", folder / "backup", folder / "shelf"
    own_cache(operator)
    mine.settle()
    first = grow_to(mine, 100_000)[0]
    uploaded(mine, "the last before the backup")
    text("segments", "mend", kept)
    quiet_until = time.monotonic() + 290  # The backup's last trail bears on up to 280 s after it.
    text("collect", confirmed(archive), kept, "--keep-days", 0)
    must("cp", "-a", archive, backup)
    own_cache(auditor)
    assert first in timeline(archive, "--around", first, "--within-s", 1)[1]

    own_cache(operator)
    time.sleep(max(0.0, quiet_until - time.monotonic()))
    stamps = [mine.stamp(device, f"accident {each}")[0] for device in range(6) for each in range(10)]
    accident, times = {each.id for each in stamps}, [each.answer.time_ns or 0 for each in stamps]
    span = ["--from", min(times) - 2 * 10**9, "--to", max(times) + 2 * 10**9]
    uploaded(mine, "after the accident")
    mine.stop()  # A trail of the accident that came between the two readings would put it in a second segment.
    shutil.rmtree(archive)
    command("collect", archive, kept)
    text("collect", archive, backup, kept)
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    text("segments", "attach", archive, shelf, *span)
    assert set(states(archive)[1:]) == {"retired"}, (span, text("segments", "list", archive))
    require(accident <= timeline(archive, *span)[1], "`attach` leaves out some of the accident")

    if CONTROL:
        shutil.rmtree(auditor)
    own_cache(auditor)
    code, listed, warning = timeline(archive, *span)
    print(warning)
    require(accident <= listed,
            f"`timeline` lists {len(accident & listed)} of {len(accident)} events, with exit {code}")
