"""A daemon starts on a read-only disk, which then mends. A capture during a pause still marks its own instant."""

import signal
import threading
import time
from pathlib import Path

import meshtime
from rig import Mine, must, require

PAUSE_S = 1.0


def case(folder: Path) -> None:
    mine = Mine(folder, 5, disks_mb={2: 200})
    mine.start()
    mine.stop(2, how=signal.SIGTERM)
    must("mount", "-o", "remount,ro", mine.devices[2])
    mine.start(2)
    must("mount", "-o", "remount,rw", mine.devices[2])
    mine.settle()
    time.sleep(5)
    device, witness = mine.client(2), mine.client(3)
    device.now()
    mine.running[2].send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_S, mine.running[2].send_signal, [signal.SIGCONT]).start()
    time.sleep(0.02)
    truth = witness.now().interval
    stamped = device.stamp(meshtime.Event.of(b"trigger", device.capture())).answer.interval
    assert truth and stamped
    late_s = (stamped.earliest_ns - truth.latest_ns) / 1e9
    require(late_s < PAUSE_S / 2, f"the stamp begins {late_s:.2f} s after its trigger")
