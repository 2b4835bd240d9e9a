"""After a blackout, the feeds come back an hour ahead. The power fails again just as a device gives its first time.
Then the power and the feeds are mended. Every disk is sound, and takes 50 ms for a sync.

Right: no device's time goes back. To give none is right too.
With CONTROL=1 the second cut comes three seconds later.
"""

import time
from pathlib import Path

from rig import Bridge, Mine, require, until, within
from rig.volatile_disks import CONTROL, Disk, blackout

HOUR_NS = 3600 * 10**9


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, anchors=[0, 1])
    disks = [Disk(device, sync_s=0.05) for device in mine.devices]
    with Bridge(mine.devices[0]) as one, Bridge(mine.devices[1]) as other:
        mine.settle()
        time.sleep(35)
        blackout(mine, disks)

        one.wrong_ns = other.wrong_ns = HOUR_NS
        mine.start()
        clients = {number: mine.client(number) for number in mine.running}
        given: dict[int, int] = {}

        def any_time() -> bool:
            given.update({number: ns for number, client in clients.items() if (ns := client.now().time_ns)})
            return bool(given)

        until(any_time, "a time")
        if CONTROL:
            time.sleep(3)
        blackout(mine, disks)

        one.wrong_ns = other.wrong_ns = 0
        mine.start()
        number, before = min(given.items())
        if not within(100, lambda: mine.client(number).now().time_ns):
            return print("it gives no time:", mine.client(number).now().reason)
        after = mine.client(number).now()
        require(after.time_ns >= before,
                f"the time of device {number} went back by {(before - after.time_ns) / 1e9:.0f} s: {after}")
