"""One page of a device's store is lost. It held an entry of the device's journal, of which neighbours have no copy.

Every stamp comes back, and is in both archives. Right: the daemon "recovers by itself" (docs/daemon.md), so the mine
is healthy again. With CONTROL=1 the lost page held only stamps.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require, until, within

from rig.asking import said

DEVICE, GATEWAY, PAGE, LEAF = 4, 0, 4096, 13


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[GATEWAY, 7])
    mine.settle()

    def findings() -> list[str]:
        return [f"{one['who']}: {one['what']}" for one in said(mine, GATEWAY, "mine", "--within-us", 10**6)["findings"]]

    stamps = []
    for _ in range(3):
        mine.client(DEVICE).stamp(meshtime.Event.of(b"tremor", urgent=True))  # It signs its trails just afterwards.
        stamps += [time.sleep(0.25) or mine.stamp(DEVICE, "a reading")[0] for _ in range(30)]
    until(lambda: not findings(), "a healthy mine")
    mine.stop(DEVICE)

    store = mine.devices[DEVICE] / "store.db"
    whole = bytearray(store.read_bytes())
    log = b"E" + DEVICE.to_bytes(4, "big") + bytes.fromhex(stamps[0].id.split("-")[1])
    pages = {at: whole[at:at + PAGE] for at in range(0, len(whole), PAGE) if whole[at] == LEAF}
    chosen = [at for at, page in pages.items() if log in page
              and (log + b"\1" in page) != bool(os.environ.get("CONTROL"))]
    at = chosen[len(chosen) // 2]
    whole[at:at + PAGE] = bytes(PAGE)
    store.write_bytes(whole)

    mine.start(DEVICE)
    time.sleep(45)
    assert all(mine.client(DEVICE).get(stamp.id).record == stamp.record for stamp in stamps)
    mine.stop(DEVICE)  # A restart does not help.
    mine.start(DEVICE)
    time.sleep(40)
    patience_s = int(os.environ.get("PATIENCE_S", 100))
    require(within(patience_s, lambda: time.sleep(2) or not findings()),
            f"{patience_s + 85} s later every stamp is back, but `damaged` is "
            f"{said(mine, DEVICE, 'status')['records']['damaged']}, and the mine is not healthy: {findings()}")
