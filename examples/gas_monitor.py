"""Stamps each line of standard input with the time of its arrival. Usage: gas_monitor.py DEVICE_FOLDER OUT_FOLDER"""

import contextlib
import fcntl
import os
import queue
import select
import signal
import sys
import termios
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

import meshtime

LATE = "stamped after its arrival"
PATIENCE_S = 100
MOST_AT_ONCE = 1000
Arrival = tuple[bytes, meshtime.Moment | None]

device = meshtime.Client(sys.argv[1])
out = Path(sys.argv[2])
arrivals: queue.SimpleQueue[Arrival | None] = queue.SimpleQueue()
stopping = threading.Event()


def say(*words: object, file: TextIO = sys.stderr) -> None:
    """Whatever stops the monitor may have ended its terminal or its reader too."""
    with contextlib.suppress(OSError):
        print(*words, file=file, flush=True)


def lines(stop: int) -> Iterator[bytes]:
    """Once `stop` can be read, it takes the whole lines that a pipe holds, and leaves later ones there."""
    rest, ready = b"", list[int]()
    while stop not in ready:
        if 0 in (ready := select.select([0, stop], [], [])[0]):
            if not (more := os.read(0, 1 << 20)):
                yield from filter(None, [rest])
                return
            *whole, rest = (rest + more).split(b"\n")
            yield from (line + b"\n" for line in whole)


def listen(stop: int) -> None:
    """It does nothing but read and capture, so that no line waits undated behind a slow stamp."""
    waiting = 0  # Nothing says when the bytes came that are there already.
    with contextlib.suppress(OSError):
        waiting = int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
    try:
        for line in lines(stop):
            try:
                arrivals.put((line, None if waiting > 0 else device.capture()))
            except meshtime.Error:
                arrivals.put((line, None))
            waiting -= len(line)
    finally:
        arrivals.put(None)


def batches() -> Iterator[list[Arrival]]:
    """All that has arrived, each time. One stamp after another could not keep up with a quick sensor."""
    batch = []
    for arrival in iter(arrivals.get, None):
        batch.append(arrival)
        if arrivals.empty() or len(batch) == MOST_AT_ONCE:
            yield batch
            batch = []
    yield batch


def stamp_at_last(batch: list[Arrival]) -> dict[int, meshtime.Stamp]:
    """The stamps that it got, by their places in the batch."""
    key = uuid.uuid4()  # With a retry key for each, all the tries of one are one event.
    owed, stamps = dict(enumerate(batch)), {}
    give_up = time.monotonic() + PATIENCE_S
    while owed and time.monotonic() < give_up:
        events = [meshtime.Event.of(reading, at, f"{key} {place}", "" if at else LATE)
                  for place, (reading, at) in owed.items()]
        try:
            for (place, (reading, at)), outcome in zip(list(owed.items()), device.stamp_all(events)):
                if isinstance(outcome, meshtime.Stamp):
                    stamps[place] = outcome
                    del owed[place]
                    continue
                say(outcome)
                if isinstance(outcome, meshtime.Refused) and at and at.boot != device.capture().boot:
                    owed[place] = reading, None  # It is in no log, and a restart of the daemon ends its captures.
        except (meshtime.Unreachable, meshtime.InDoubt, meshtime.Refused) as error:
            say(error)
        if stopping.is_set():
            break
        if owed:
            time.sleep(1)
    return stamps


def save(name: str, content: bytes) -> None:
    with open(out / name, "xb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


# What has been read by then is still saved, and gets one try at a stamp.
told, tell = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(tell)
for ending in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
    if signal.getsignal(ending) != signal.SIG_IGN:
        signal.signal(ending, lambda *_: stopping.set())
threading.Thread(target=listen, args=(told,), daemon=True).start()
first = 1 + max((int(file.stem) for file in out.glob("*.reading") if file.stem.isdecimal()), default=-1)
for batch in batches():
    for number, (reading, _) in enumerate(batch, first):
        save(f"{number}.reading", reading)
    stamps = stamp_at_last(batch)
    for number in range(first, first + len(batch)):
        if (stamp := stamps.get(number - first)) is None:
            say(f"reading {number} is kept with no record")
            continue
        save(f"{number}.record", stamp.record)
        save(f"{number}.record.receipts", stamp.receipts)
        say(stamp.id, stamp.answer, file=sys.stdout)
    first += len(batch)
