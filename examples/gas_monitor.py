"""Stamps each line of standard input as it arrives. Usage: gas_monitor.py DEVICE_FOLDER OUT_FOLDER"""

import sys
import uuid
from pathlib import Path

import meshtime

device = meshtime.Client(sys.argv[1])
out = Path(sys.argv[2])
for number, reading in enumerate(sys.stdin.buffer):
    # With a retry key, the library sends the request again if the daemon restarts, and never stamps twice.
    stamp = device.stamp(meshtime.Event.of(reading, retry_key=str(uuid.uuid4())))
    (out / f"{number}.reading").write_bytes(reading)
    (out / f"{number}.record").write_bytes(stamp.record)
    print(stamp.id, stamp.answer)
