"""In a gateway's archive of 0.4, one device's volume is put back from an older backup. 0.4's audit names the lost tail.

This version's `audit`, `timeline` and `collect` must not call that archive whole, before or after migrating it.
With CONTROL=1 nothing is put back.
"""

import json
import shutil
import time
from pathlib import Path

from rig import Mine, must, require, run, text, until
from rig.archives import CONTROL, command, own_cache, timeline, verdict
from rig.old_release import released, use


def case(folder: Path) -> None:
    own_cache(folder)
    use(old := released("0.4"))
    mine, backup, issued = Mine(folder, 4, gateways=[0]), folder / "backup", set()
    kept = mine.archives[0]
    mine.start()
    text("--device", mine.devices[2], "wait", "--within-us", 20_000)
    for day in range(2):
        for each in range(10):
            made = text("--json", "--device", mine.devices[2], "stamp", "-", "--out", folder / f"{day}-{each}.record",
                        stdin=f"day {day}, reading {each}")
            issued.add(json.loads(made)["id"])
        until(lambda: issued <= timeline(kept)[1], "the upload")
        time.sleep(5)
        if day == 0:
            must("cp", "-a", kept, backup)
    mine.stop()
    if not CONTROL:
        shutil.rmtree(kept / "logs/2")
        must("cp", "-a", backup / "logs/2", kept / "logs/2")
    before = verdict(run(old / "bin/meshtime", "audit", kept))
    assert CONTROL or "lost tail" in before, before

    in_place, taken = verdict(command("audit", kept)), command("collect", folder / "all", kept)
    assert command("segments", "mend", kept).returncode == 0
    migrated, (code, listed, _) = verdict(command("audit", kept)), timeline(kept)
    require(issued <= listed or not (in_place.startswith("SOUND") or migrated.startswith("SOUND")),
            f"{len(issued - listed)} of {len(issued)} stamps are lost. 0.4 says: {before}. This version says "
            f"{in_place}, and "
            f"after migrating {migrated}. `timeline` exits {code}, and `collect` {taken.returncode}")
