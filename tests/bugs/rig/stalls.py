"""Holds up the writer of an archive and one of its readers, with signals alone."""

import os
import random
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, within
from rig.surface import CONTROL, ids_in, in_a_commit, pause, pause_in_a_commit


def grow(mine: Mine, archive: Path) -> None:
    """Brings the open file to about 3 of its 8 MB."""
    for _ in range(30):
        mine.client(0).stamp_all([meshtime.Event.of(os.urandom(256), carry=True) for _ in range(300)])
    assert within(120, lambda: time.sleep(2) or len(ids_in(archive)) == 9000)


def hold(writer: int, archive: Path) -> None:
    if not CONTROL:
        return pause_in_a_commit(writer, archive)
    pause(writer)
    while in_a_commit(archive):
        os.kill(writer, signal.SIGCONT)
        time.sleep(0.01)
        pause(writer)


def stall(writer: int, reader: int, archive: Path, scratch: Path) -> None:
    """The writer stops for under a second, the reader then for 7 to 10 s, and the writer again for 0.3 s.

    `scratch` is the reader's temporary folder. A file there shows that it has given up waiting for the commit.
    """
    hold(writer, archive)
    deadline = time.monotonic() + 0.9
    while not os.listdir(scratch) and time.monotonic() < deadline:
        time.sleep(0.0002)
    pause(reader)
    os.kill(writer, signal.SIGCONT)
    time.sleep(random.uniform(7, 10))
    hold(writer, archive)
    os.kill(reader, signal.SIGCONT)
    time.sleep(0.3)
    os.kill(writer, signal.SIGCONT)
    time.sleep(1)
