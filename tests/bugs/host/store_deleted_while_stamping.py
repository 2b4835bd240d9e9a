"""`store.db` is deleted again and again under a lone device that is stamping. Every issued stamp stays."""

import contextlib
import random
import threading
import time
from pathlib import Path

import meshtime
from rig import Mine, require, within


def case(folder: Path) -> None:
    mine = Mine(folder, 3, disks_mb={0: 600})
    mine.start(0)
    (first,) = mine.stamp(0, "first")
    done, dice, store = threading.Event(), random.Random(1), mine.devices[0] / "store.db"

    def load() -> None:
        client = mine.client(0)
        while not done.is_set():
            client.stamp_all([meshtime.Event.of(b"event")])

    def kept() -> bool:
        with contextlib.suppress(meshtime.Error):
            return mine.client(0).get(first.id).record == first.record
        return False

    loader = threading.Thread(target=load)
    loader.start()
    try:
        end = time.monotonic() + 30
        while time.monotonic() < end:
            time.sleep(dice.uniform(0.005, 0.02))
            store.unlink(missing_ok=True)
            require(within(10, kept), "an issued stamp is gone")
    finally:
        done.set()
        loader.join()
