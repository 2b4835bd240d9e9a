"""Daemons that are busy stamping get SIGTERM. Each has written its journal when it exits."""

import contextlib
import signal
import sqlite3
import threading
import time
from pathlib import Path

import meshtime
from _trails import just_before_a_trail
from rig import Mine, require

JOURNAL = 1


def load(client: meshtime.Client) -> None:
    with contextlib.suppress(meshtime.Error):
        while True:
            client.stamp(meshtime.Event.of(b"event"), timeout_s=1)


def has_journal(device: Path, number: int) -> bool:
    with contextlib.closing(sqlite3.connect(f"file:{device}/store.db?immutable=1", uri=True)) as store:
        return any(key.startswith(b"E" + number.to_bytes(4, "big")) and key[13] == JOURNAL
                   for key, in store.execute("select key from item"))


def case(folder: Path) -> None:
    mine = Mine(folder, 9)
    mine.settle()
    time.sleep(6)
    just_before_a_trail(mine)
    mine.stamp(0, "event")
    time.sleep(3)
    for number in (0, 8, 1, 7, 2):
        for _ in range(8):
            threading.Thread(target=load, args=(mine.client(number),), daemon=True).start()
        time.sleep(1.2)
        mine.running[number].terminate()
        time.sleep(0.1)
        mine.stop(number, how=signal.SIGTERM)  # The second signal cuts a hand-over short.
        require(has_journal(mine.devices[number], number), f"device {number} did not write its trail")
