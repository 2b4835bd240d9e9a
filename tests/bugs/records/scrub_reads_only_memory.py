"""A stamp has three copies. The page that holds it goes bad on both holders' disks. Each then completes two passes of
its background check, with the issuer's sound copy beside it. So both disks must have the stamp again.

With CONTROL=1 each holder is restarted after its page has gone bad.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require, status, until

PAGE = 4096


def spoil(store: Path, mark: bytes) -> None:
    """Zeroes the pages that hold these bytes. A bad sector leaves the file's date as it was."""
    whole, dates = store.read_bytes(), store.stat()
    with store.open("r+b") as file:
        for start in range(0, len(whole), PAGE):
            if mark in whole[start:start + PAGE]:
                file.seek(start)
                file.write(bytes(PAGE))
    os.utime(store, ns=(dates.st_atime_ns, dates.st_mtime_ns))


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.settle()
    labels = [f"reading {number}" for number in range(200)]
    labels[100] = "roof fall"
    stamp = [mine.stamp(0, label)[0] for label in labels][100]
    assert stamp.copies == 3
    time.sleep(5)
    stores = {number: mine.devices[number] / "store.db" for number in (1, 2)}
    for number, store in stores.items():
        with mine.paused(number):
            spoil(store, b"roof fall")
        if os.environ.get("CONTROL") == "1":
            mine.stop(number)
            mine.start(number)

    def passes(number: int) -> int:
        time.sleep(0.5)
        return int(status(mine.devices[number])["records"]["scrub_passes"])

    def lacking() -> list[int]:
        return [number for number, store in stores.items() if b"roof fall" not in store.read_bytes()]

    before = {number: passes(number) for number in stores}
    for more in (1, 2):
        until(lambda: all(passes(number) >= before[number] + more for number in lacking()), "a pass of the check")
    bad = lacking()
    copies = mine.client(0).get(stamp.id).copies
    mine.stop()
    mine.start(1, 2)
    time.sleep(15)
    left = 0
    for number in stores:
        try:
            left += mine.client(number).get(stamp.id).record == stamp.record
        except meshtime.Refused:
            pass
    require(not bad, f"after two passes of their checks, the disks of {bad} still lacked the stamp, and `get` said "
                     f"{copies} copies. A blackout then took the issuer, and left {left}")
