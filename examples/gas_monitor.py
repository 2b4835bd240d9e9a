"""Stamps each line of standard input with the time of its arrival. Usage: gas_monitor.py DEVICE_FOLDER OUT_FOLDER"""

import os
import queue
import sys
import threading
import time
import uuid
from pathlib import Path

import meshtime

LATE = "stamped after its arrival"
PATIENCE_S = 100

device = meshtime.Client(sys.argv[1])
out = Path(sys.argv[2])
arrivals: queue.SimpleQueue[tuple[bytes, meshtime.Moment | None] | None] = queue.SimpleQueue()


def listen() -> None:
    """It does nothing but read and capture, so that no line waits undated behind a slow stamp."""
    try:
        for line in sys.stdin.buffer:
            try:
                arrivals.put((line, device.capture()))
            except meshtime.Error:
                arrivals.put((line, None))
    finally:
        arrivals.put(None)


def stamp_at_last(reading: bytes, at: meshtime.Moment | None) -> meshtime.Stamp | None:
    key = str(uuid.uuid4())  # With a retry key, no number of tries stamps it twice.
    give_up = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up:
        try:
            return device.stamp(meshtime.Event.of(reading, at, key, "" if at else LATE))
        except (meshtime.Unreachable, meshtime.InDoubt, meshtime.Refused) as error:
            print(error, file=sys.stderr)
            if isinstance(error, meshtime.Refused):
                at = None  # It is in no log, and a restart of the daemon ends its captures.
            time.sleep(1)
    return None


def save(name: str, content: bytes) -> None:
    with open(out / name, "xb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


threading.Thread(target=listen, daemon=True).start()
first = 1 + max((int(file.stem) for file in out.glob("*.reading") if file.stem.isdecimal()), default=-1)
for number, (reading, at) in enumerate(iter(arrivals.get, None), first):
    save(f"{number}.reading", reading)
    if (stamp := stamp_at_last(reading, at)) is None:
        print(f"reading {number} is kept with no record", file=sys.stderr)
        continue
    save(f"{number}.record", stamp.record)
    save(f"{number}.record.receipts", stamp.receipts)
    print(stamp.id, stamp.answer, flush=True)
