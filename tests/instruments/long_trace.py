"""A digitizer at 6 kHz is recorded by examples/miniseed.py, while its device is cut off, restarted and rejoined.

Every sample must be as near to its true time as its record claims, and the records must join into one trace.
TRACE_S=3600 makes it an hour. With OBSPY set to a Python that has ObsPy, that reads the file too.
"""

import array
import calendar
import math
import os
import random
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, must, require, until

SECONDS = int(os.environ.get("TRACE_S", "60"))
RATE_HZ, BLOCK, ERROR_NS = 6000, 64, 5000
# The shape of the file as recorded. Then that of its even trace, whose values say which sample each instant has.
READ = """import sys, numpy, obspy
whole, even = map(obspy.read, sys.argv[1:3])
print(len(whole), whole[0].stats.npts, whole[0].stats.endtime.ns, len(even), even[0].stats.starttime.ns)
even[0].data.astype(float).tofile(sys.argv[3])
"""


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def taken_ns(sample: float) -> int:
    """Since the first. The crystal is 37 ppm fast, and swings by 1 ppm every ten minutes."""
    seconds = sample / RATE_HZ
    return round((seconds / (1 + 37e-6) + 1e-6 * 600 / math.tau * math.sin(seconds / 600 * math.tau)) * 1e9)


def digitize(out: Path, device: Path, began: int) -> None:
    """Each sample's value is its number. A block is handed over after its last. The driver dates that, and sample 0."""
    draw = random.Random(1)
    with subprocess.Popen([sys.executable, SOURCE / "examples/miniseed.py", device, out, str(RATE_HZ), "50"],
                          stdin=subprocess.PIPE, bufsize=0) as writer:
        assert writer.stdin
        opening = b"0 %d %d\n" % (began, ERROR_NS)
        for first in range(0, SECONDS * RATE_HZ, BLOCK):
            last = min(first + BLOCK, SECONDS * RATE_HZ) - 1
            time.sleep(max(0, began + taken_ns(last) + 10 * ERROR_NS - raw_ns()) / 1e9)
            dated = b"%d %d %d\n" % (last, began + taken_ns(last) + draw.randint(-ERROR_NS, ERROR_NS), ERROR_NS)
            writer.stdin.write(b"".join(b"%d\n" % each if each else opening for each in range(first, last)) + dated)


def check(data: bytes, began: int) -> list[float]:
    """Gives each record's claim, in nanoseconds."""
    errors, claims, expected, breaks = [], [], None, 0
    for at in range(0, len(data), 512):
        year, day, hour, minute, second, tenths, count = struct.unpack_from(">HHBBBxHH", data, at + 20)
        quality, micros, first = struct.unpack_from(">Bbxxi", data, at + 60)
        start = (calendar.timegm((year, 1, day, hour, minute, second)) * 10**6 + tenths * 100 + micros) * 1000
        require(quality > 0, f"the record at sample {first} has no proven time")
        errors.append(max(abs(start + each * 10**9 // RATE_HZ - true_posix_ns(began + taken_ns(first + each)))
                          for each in range(count)))
        claims.append(10_000 * 10 ** ((100 - quality) / 20))
        require(errors[-1] <= claims[-1], f"sample {first} is {errors[-1]} ns out, and claims {claims[-1]:.0f}")
        breaks += expected is not None and abs(start - expected) >= 10**9 / RATE_HZ / 2
        expected = start + count * 10**9 // RATE_HZ
    for name, values in (("error", sorted(errors)), ("claim", sorted(claims))):
        print(name, *(f"p{share}: {values[(len(values) - 1) * share // 100] / 1000:.0f} us" for share in (50, 99, 100)))
    require(len(errors) == SECONDS * RATE_HZ // 100, f"there are {len(errors)} records")
    require(not breaks, f"the trace has {breaks} breaks")
    return claims


def check_with_obspy(out: Path, began_ns: int, claims: list[float]) -> None:
    even, values = out.with_name("even.mseed"), out.with_name("values")
    must(os.environ["OBSPY"], SOURCE / "examples/even_trace.py", out, even)
    shape = must(os.environ["OBSPY"], "-c", READ, out, even, values)
    traces, samples, end, even_traces, start = map(int, shape.split())
    require((traces, samples, even_traces) == (1, SECONDS * RATE_HZ, 1), f"ObsPy reads {traces} traces")
    worst = 0
    for place, sample in enumerate(array.array("d", values.read_bytes())):
        error = abs(start - began_ns + place * 10**9 // RATE_HZ - taken_ns(sample))
        worst = max(worst, error)
        if error > claims[int(sample) // 100]:
            require(False, f"sample {place} of the even trace is {error} ns out")
    print(f"ObsPy: one trace, which ends {(end - began_ns - taken_ns(samples - 1)) / 1000:.0f} us out as recorded. "
          f"Made even, its {place + 1} samples are at most {worst / 1000:.0f} us out")


def case(folder: Path) -> None:
    mine, out = Mine(folder, 8, anchors=[0, 1, 2], voters=range(5)), folder / "out.mseed"
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: mine.client(7).now().anchored, "an anchored mine")
        began = raw_ns() + 10**9
        digitizer = threading.Thread(target=digitize, args=(out, mine.devices[7], began), daemon=True)
        digitizer.start()
        time.sleep(SECONDS / 4)
        mine.cut(range(5), range(5, 8))
        time.sleep(min(SECONDS / 4, 150))
        mine.stop(7)
        time.sleep(min(SECONDS / 20, 10))
        mine.start(7)
        time.sleep(min(SECONDS / 6, 150))
        mine.heal()
        digitizer.join()
    claims = check(out.read_bytes(), began)
    if "OBSPY" in os.environ:
        check_with_obspy(out, true_posix_ns(began), claims)
