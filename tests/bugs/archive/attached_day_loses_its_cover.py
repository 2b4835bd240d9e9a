"""A device is revoked with a cover of all its records. The archive is retired, and an earlier span is attached again.

A covered record of that span must verify, as it did before. With CONTROL=1 every segment is attached.
"""

import time
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, command, own_cache, timeline, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = Mine(folder, 6, gateways=[0]), folder / "all", folder / "shelf"
    mine.settle()
    began = int(time.time())
    [blast] = mine.stamp(2, "blast")
    span = ["--from", f"@{began - 2}", "--to", f"@{began + 2}"]
    uploaded(mine, "after the blast")
    text("collect", archive, mine.archives[0])
    time.sleep(200)
    uploaded(mine, "much later")
    text("collect", archive, mine.archives[0])
    text("roster", "revoke", "post-2", "--mine", mine.authority, "--archive", archive, "--all", "--device",
         mine.devices[0])
    text("collect", archive, mine.archives[0], "--roster", mine.roster)
    text("verify", blast.id, "--archive", archive)

    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    text("segments", "attach", archive, shelf, *([] if CONTROL else span))
    assert timeline(archive, *span)[0] == 0
    done = command("verify", blast.id, "--archive", archive)
    require(done.returncode == 0, f"a covered record gives exit {done.returncode}: {done.stdout.splitlines()[:1]} "
                                  f"{[line for line in done.stdout.splitlines() if line.startswith('Caution')]}")
