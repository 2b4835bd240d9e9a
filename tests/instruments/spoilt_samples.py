"""A digitizer loses samples and garbles lines, and a power cut blanks a page of its recording.

No record may claim a timing quality that one of its samples lacks, as recorded or made even, and most must be proven.
"""

import calendar
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, must, require, until

RATE_HZ, COUNT = 1000, 4000
LOST = {*range(750, 790), *range(2433, 2436)}
# One loses its newline, and so takes the next with it.
SPOILT = {1550: b"\xfe550\n", 3003: b"3003 ", 3500: b"99999999999\n"}
DATED: dict[str, Callable[[int], bool]] = {
    "first": lambda place: place % 100 == 0, "last": lambda place: place % 100 == 99,
    "tenth": lambda place: place % 10 == 0, "sparse": lambda place: place % 200 == 30}


def records(file: Path) -> Iterator[tuple[int, int, tuple[float, ...]]]:
    """Each one's start in POSIX nanoseconds, its timing quality and its samples."""
    data = file.read_bytes()
    for at in range(0, len(data), 2 ** data[54]):
        year, day, *clock, tenths, count = struct.unpack_from(">HHBBBxHH", data, at + 20)
        quality, micros = struct.unpack_from(">Bb", data, at + 60)
        require(data[at + 37:at + 39] == (b"\x20\0" if quality else b"\0\x80"), "its flags belie its quality")
        start = (calendar.timegm((year, 1, day, *clock)) * 10**6 + tenths * 100 + micros) * 1000
        yield start, quality, struct.unpack_from(f">{count}{'i' if data[52] == 3 else 'd'}", data, at + 64)


def check(file: Path, began: int, least: int, least_proven: int, ripple: int = 0) -> None:
    """Sample n has the value n. `ripple` allows for a spline at a trace's ends."""
    found = [*records(file)]
    for start, quality, samples in found:
        worst = max(abs(start - began + (place - sample) * 10**9 / RATE_HZ) for place, sample in enumerate(samples))
        require(not quality or worst <= 10_000 * 10 ** ((100 - quality) / 20) + ripple,
                f"{file.name}: the record from sample {samples[0]} has quality {quality}, and is {worst} ns out")
    kept, proven = (sum(len(samples) for _, quality, samples in found if quality >= limit) for limit in (0, 1))
    require(kept >= least and proven >= least_proven, f"{file.name} has {kept} samples, of which {proven} are proven")


def case(folder: Path) -> None:
    mine = Mine(folder, 5, anchors=[0, 1, 2])
    mine.start()
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: mine.client(3).now().anchored, "an anchored mine")
        began = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        time.sleep(COUNT / RATE_HZ + 0.1)
        for name, is_dated in DATED.items():
            lines = (SPOILT.get(sample) or (b"%d %d 5000\n" % (sample, began + sample * 10**9 // RATE_HZ)
                                            if is_dated(place) else b"%d\n" % sample)
                     for place, sample in enumerate(each for each in range(COUNT) if each not in LOST))
            done = subprocess.run([sys.executable, SOURCE / "examples/miniseed.py", mine.devices[3], folder / name,
                                   str(RATE_HZ), "50"], input=b"".join(lines), capture_output=True, check=False)
            require(done.returncode == 0, f"the recorder ends with {done.stderr[-200:]!r}")
    for name in DATED:
        file, least = folder / name, COUNT - len(LOST) - 4
        check(file, true_posix_ns(began), least, 1000 if name == "sparse" else 3000)
        file.write_bytes(file.read_bytes()[:4096] + bytes(4096) + file.read_bytes()[8192:] + b"torn")
        must("/usr/bin/python3", SOURCE / "examples/even_trace.py", file, folder / "even")
        check(folder / "even", true_posix_ns(began), least - 850, 500 if name == "sparse" else 2000, 200_000)
