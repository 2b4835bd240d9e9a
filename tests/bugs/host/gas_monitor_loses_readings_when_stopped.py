"""The gas monitor is stopped with readings in hand.

In one run Ctrl-C also ends the program that reads its output. In another, a quick sensor goes on writing to a pipe that
the monitor's next start will read. Right: each reading is saved, or is still in the pipe.
With CONTROL=1 its output stays open, and the sensor stops first.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from rig import SOURCE, Mine, require, until
from rig.hosts import CONTROL

Monitor = subprocess.Popen[bytes]


def case(folder: Path) -> None:
    def with_its_output(monitor: Monitor, sink: int, out: Path) -> int:
        with mine.paused(1):
            os.write(sink, b"0.2\n")
            until((out / "1.reading").exists, "the second reading")
            os.write(sink, b"2.1\n" * 10)
            time.sleep(1)
            if monitor.stdout and not CONTROL:
                monitor.stdout.close()
            monitor.send_signal(signal.SIGINT)
        return 11

    def beside_a_quick_sensor(monitor: Monitor, sink: int, _: Path) -> int:
        for count in range(200):
            if count == 100:
                if CONTROL:
                    return count
                monitor.terminate()
            os.write(sink, b"2.1\n")
            time.sleep(0.002)
        return 200

    def lost(stop: Callable[[Monitor, int, Path], int]) -> int:
        out, (source, sink) = folder / stop.__name__, os.pipe()
        out.mkdir()
        monitor = subprocess.Popen([sys.executable, SOURCE / "examples/gas_monitor.py", mine.devices[1], out],
                                   stdin=source, stdout=subprocess.PIPE)
        os.write(sink, b"0.1\n")
        assert monitor.stdout and monitor.stdout.readline()
        sent = 1 + stop(monitor, sink, out)
        time.sleep(1)
        monitor.terminate()
        monitor.wait(120)
        os.close(sink)
        return sent - len([*out.glob("*.reading")]) - os.read(source, 1000).count(b"\n")

    signal.signal(signal.SIGINT, signal.default_int_handler)  # Or a child might inherit its being ignored.
    mine = Mine(folder, 4)
    mine.settle()
    found = lost(with_its_output), lost(beside_a_quick_sensor)
    require(found == (0, 0), f"{found[0]} readings are lost with its output, and {found[1]} that came after the signal")
