"""Two gateways with no cable have one collector's key. A device whose small disk fills erases, and goes on stamping."""

import itertools
import time
from pathlib import Path

import meshtime
from rig import Mine, eventually, must, status, until


def case(folder: Path) -> None:
    # Each stamp waits for its holders' disks, so a stall of this host's would pass for the bug.
    mine = Mine(folder, 8, gateways=[0, 7], disks_mb=dict.fromkeys(range(8), 600) | {2: 1})
    for number, archive in mine.archives.items():
        must("mount", "-t", "tmpfs", "tmpfs", archive.parent)
        mine.settings[number]["gateway"] = {"archive": str(archive), "collector_key": str(mine.collector / "key")}
    mine.settle()
    until(lambda: status(mine.devices[2])["gateway"] is not None, "a gateway")
    client, count, issued = mine.client(2), itertools.count(), 0

    def more_than_a_disk_holds() -> bool:
        nonlocal issued
        for _ in range(4):
            events = [meshtime.Event.of(b"%d" % next(count), label="x" * 40) for _ in range(16)]
            issued += sum(isinstance(outcome, meshtime.Stamp) for outcome in client.stamp_all(events))
            time.sleep(0.05)
        return issued > 6000

    eventually(150, more_than_a_disk_holds, "stamping has stopped")
