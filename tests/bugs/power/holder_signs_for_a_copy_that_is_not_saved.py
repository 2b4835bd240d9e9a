"""Three devices are behind a fall. One's disk begins to fail at the last sync of the commit that holds another's
stamp. The client waits with `--min-copies 3`, and then the power fails.

Right: "`copies` is always true" (docs/records.md), so if that exits 0, three disks have the record.
With CONTROL=1 the disk begins to fail at the commit's first sync.
"""

import json
import time
from pathlib import Path

from rig import Mine, archived, require, run
from rig.volatile_disks import COMMAND, CONTROL, Disk, blackout


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    disk, event = Disk(mine.devices[1]), folder / "event"
    event.write_text("roof fall")
    mine.settle()
    mine.cut([0, 1, 2], [3, 4])
    time.sleep(22)
    mine.stamp(0, "first")
    time.sleep(3)

    disk.fail("*", skip=0 if CONTROL else 3, times=10**6)
    began = time.monotonic()
    said = run(COMMAND, "--json", "--device", mine.devices[0], "stamp", event, "--label", "fall", "--min-copies", 3,
               "--out", folder / "record")
    copies, took = json.loads(said.stdout)["copies"], time.monotonic() - began
    blackout(mine, [disk])

    holders = []
    for number, device in enumerate(mine.devices):
        run(COMMAND, "collect", folder / f"of{number}", device, "--roster", mine.roster)
        holders += [number] * ("fall" in archived(folder / f"of{number}"))
    print(copies, "copies are claimed, and these have one:", holders)
    require(len(holders) >= copies,
            f"`stamp` exits {said.returncode} with {copies} copies after {took:.0f} s, but only {holders} have one")
