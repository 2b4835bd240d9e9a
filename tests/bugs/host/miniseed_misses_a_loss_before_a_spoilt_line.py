"""A digitizer dates the first sample of each hundred. It loses 40, and garbles a line before its next timestamp.

No record may claim a timing quality that its samples lack. With CONTROL=1 no line is garbled.
"""

import calendar
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, require, until

RATE_HZ, COUNT, LOST = 1000, 8000, range(5010, 5050)
SPOILT = -1 if os.environ.get("CONTROL") else 5080


def line(sample: int, began: int) -> bytes:
    if sample in LOST or sample == SPOILT:
        return b"50?0\n" * (sample == SPOILT)
    is_dated = (sample - len(LOST) * (sample >= LOST.stop)) % 100 == 0
    return b"%d %d 5000\n" % (sample, began + sample * 10**9 // RATE_HZ) if is_dated else b"%d\n" % sample


def case(folder: Path) -> None:
    mine, file = Mine(folder, 5, anchors=[0, 1, 2]), folder / "geo.mseed"
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: mine.client(3).now().anchored, "an anchored mine")
        words = [sys.executable, SOURCE / "examples/miniseed.py", mine.devices[3], file, str(RATE_HZ), "50"]
        with subprocess.Popen(words, stdin=subprocess.PIPE) as recorder:
            assert recorder.stdin
            time.sleep(1)
            began = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            for first in range(0, COUNT, 100):
                due = began + (first + 101) * 10**9 // RATE_HZ
                time.sleep(max(due - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), 0) / 1e9)
                recorder.stdin.write(b"".join(line(each, began) for each in range(first, first + 100)))
                recorder.stdin.flush()
    data, wrong, proven, start_ns = file.read_bytes(), [], 0, true_posix_ns(began)
    for at in range(0, len(data), 512):
        year, day, *clock, tenths, count = struct.unpack_from(">HHBBBxHH", data, at + 20)
        quality, micros = struct.unpack_from(">Bb", data, at + 60)
        start = (calendar.timegm((year, 1, day, *clock)) * 10**6 + tenths * 100 + micros) * 1000
        samples = struct.unpack_from(f">{count}i", data, at + 64)
        worst = max(abs(start - start_ns + (place - each) * 10**9 / RATE_HZ) for place, each in enumerate(samples))
        claim, proven = 10_000 * 10 ** ((100 - quality) / 20), proven + bool(quality)
        if quality and worst > claim:
            wrong.append(f"from sample {samples[0]}, claims {claim / 1000:.0f} us and is {worst / 1000:.0f} us out")
    assert proven > 20
    require(not wrong, f"{len(wrong)} records claim a quality that they lack: {wrong[:2] + wrong[-1:]}")
