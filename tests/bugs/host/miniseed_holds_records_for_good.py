"""A digitizer sends five whole records, each with its first sample's timestamp, and falls silent, as after a fall.

A record is held "for up to 10 s". After 13 s the recorder is stopped. With CONTROL=1 its input ends instead.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from rig import SOURCE, Mine, require


def case(folder: Path) -> None:
    mine, file = Mine(folder, 4), folder / "geo.mseed"
    mine.settle()
    began = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    time.sleep(5.1)
    words = [sys.executable, SOURCE / "examples/miniseed.py", mine.devices[3], file]
    with subprocess.Popen(words, stdin=subprocess.PIPE, bufsize=0) as recorder:
        assert recorder.stdin
        recorder.stdin.write(b"".join(b"%d\n" % each if each % 100 else b"%d %d 5000\n" % (each, began + each * 10**7)
                                      for each in range(500)))
        if os.environ.get("CONTROL"):
            recorder.stdin.close()
        time.sleep(13)
        recorder.terminate()
    require(file.stat().st_size == 5 * 512, f"the file has {file.stat().st_size // 512} of the 5 records")
