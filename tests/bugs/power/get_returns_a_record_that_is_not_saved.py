"""A device is alone behind a fall. Its disk begins to fail at the last sync of a commit, so that stamp is in doubt. The
client fetches it by its id, and then the power fails.

Right: a record that `get` has returned comes back after any crash, and a failed sync costs "nothing that was
acknowledged" (docs/formats-local.md). With CONTROL=1 the disk begins to fail at the commit's first sync.
"""

import re
import time
from pathlib import Path

from rig import Mine, eventually, run, text
from rig.volatile_disks import COMMAND, CONTROL, Disk, blackout


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    disk, device = Disk(mine.devices[4]), ("--device", mine.devices[4])
    event, record = folder / "event", folder / "event.record"
    event.write_text("roof fall")
    mine.settle()
    mine.cut([4], range(4))
    time.sleep(22)
    mine.stamp(4, "alone")
    time.sleep(3)

    disk.fail("*", skip=0 if CONTROL else 3, times=10**6)
    stamp_id = re.findall(r"is signed as ([-\w]+)", text(*device, "stamp", event, "--out", record, code=1))[0]
    got = run(COMMAND, *device, "get", stamp_id, "--out", record)
    if got.returncode != 0:
        return print(got.stderr)
    text("verify", record, "--roster", mine.roster, "--event", event)

    blackout(mine, [disk])
    mine.heal()
    mine.start()
    eventually(30, lambda: run(COMMAND, *device, "get", stamp_id, "--out", folder / "again").returncode == 0,
               f"`get` gave {stamp_id} with exit 0, and after a power cut its issuer has no such record")
