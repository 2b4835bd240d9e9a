"""even_trace.py FILE OUT: puts what miniseed.py recorded on an even grid of UTC. It needs NumPy and SciPy.

Each record has its own start. ObsPy keeps only a trace's first, and spaces the rest at the nominal rate, so an hour
from a crystal that is 50 ppm out would end 180 ms out. This resamples each trace by the starts of all its records.
Each new record has the timing quality and the flags of the worst that went into it.
"""

import datetime
import struct
import sys
from collections.abc import Iterator
from typing import NamedTuple

import numpy
from scipy import ndimage  # type: ignore[import]

EPOCH, MICROSECOND = datetime.datetime(1970, 1, 1), datetime.timedelta(microseconds=1)
BLOCKETTES = struct.pack(">HHHHBBBxHH", 64, 48, 1000, 56, 3, 1, 9, 1001, 0)
SAMPLES_PER_RECORD = 120  # Of 1,024 bytes.
SPLINE_REACH = 16  # In samples.


class Record(NamedTuple):
    head: bytes
    start_us: int
    rate_hz: int
    quality: int
    samples: bytes

    def is_followed_by(self, other: "Record") -> bool:
        apart = (other.start_us - self.start_us) * self.rate_hz / 1e6
        return (self.head[8:20], self.rate_hz) == (other.head[8:20], other.rate_hz) and abs(
            apart - len(self.samples) // 4) <= 0.5


def parsed(block: bytes) -> Record | None:
    if len(block) < 512 or block[44:60] != BLOCKETTES:
        return None
    year, day, hour, minute, second, tenths, count, rate_hz = struct.unpack_from(">HHBBBxHHh", block, 20)
    quality, micros = struct.unpack_from(">Bb", block, 60)
    if not (1969 < year < 9999 and 0 < day <= 366 and 0 < count <= 112 and rate_hz > 0 and quality <= 100):
        return None
    start = datetime.datetime(year, 1, 1) + datetime.timedelta(day - 1, second, tenths * 100 + micros, 0, minute, hour)
    return Record(block[:64], (start - EPOCH) // MICROSECOND, rate_hz, quality, block[64:64 + 4 * count])


def traces(path: str) -> list[list[Record]]:
    found: list[list[Record]] = []
    spoilt = 0
    with open(path, "rb") as file:
        while block := file.read(512):
            if not (record := parsed(block)):
                spoilt += 1
            elif found and found[-1][-1].is_followed_by(record):
                found[-1].append(record)
            else:
                found.append([record])
    if spoilt:
        print(f"{spoilt} blocks of 512 bytes are blank or spoilt, and are left out", file=sys.stderr)
    return found


def head_like(model: Record, number: int, start_us: int, count: int) -> bytes:
    """For big-endian 64-bit floats."""
    head, start = bytearray(model.head), EPOCH + (start_us + 50) * MICROSECOND
    tenths, micros = divmod(start.microsecond, 100)
    head[:6] = b"%06d" % (number % 10**6)
    struct.pack_into(">HHBBBxHH", head, 20, start.year, start.timetuple().tm_yday, start.hour, start.minute,
                     start.second, tenths, count)
    struct.pack_into(">BBB", head, 52, 5, 1, 10)
    struct.pack_into(">b", head, 61, micros - 50)
    return bytes(head)


def knots(trace: list[Record]) -> Iterator[tuple[int, float, Record]]:
    """A sample's place in the trace, when it was taken, in periods from the trace's start, and the record that says so.

    Each record gives its first sample. A proven one gives a late one too, if it would rest on an unproven start.
    """
    place = 0
    for each, following in zip(trace, trace[1:] + trace[-1:]):
        count, taken = len(each.samples) // 4, (each.start_us - trace[0].start_us) * each.rate_hz / 1e6
        yield place, taken, each
        if each.quality and not following.quality and (late := count - SPLINE_REACH) > 0:
            yield place + late, taken + late, each
        place += count


def even(trace: list[Record]) -> Iterator[bytes]:
    samples = numpy.frombuffer(b"".join(each.samples for each in trace), ">i4").astype(float)
    start_us, rate_hz = trace[0].start_us, trace[0].rate_hz
    places, taken, sources = zip(*knots(trace))
    times = numpy.array(taken)
    end = times[-1] + len(samples) - 1 - places[-1]
    grid = numpy.interp(numpy.arange(int(end) + 1), [*times, end], [*places, len(samples) - 1])
    values = ndimage.map_coordinates(samples, [grid], order=5, mode="nearest").astype(">f8")
    for number, first in enumerate(range(0, len(values), SAMPLES_PER_RECORD), 1):
        part = values[first:first + SAMPLES_PER_RECORD]
        # A sample's place rests on the knots on either side of it.
        before, after = numpy.searchsorted(times, [first, first + len(part) - 1], "right")
        near: tuple[Record, ...] = sources[before - 1:after + 1]
        worst = min(near, key=lambda each: each.quality)
        head = head_like(worst, number, start_us + round(first * 1e6 / rate_hz), len(part))
        yield (head + part.tobytes()).ljust(1024, b"\0")


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    if not (found := traces(sys.argv[1])):
        sys.exit(f"{sys.argv[1]} has no record of miniseed.py's")
    with open(sys.argv[2], "wb") as file:
        for trace in found:
            file.writelines(even(trace))
    qualities = [each.quality for trace in found for each in trace]
    print(f"traces: {len(found)}; timing quality: from {min(qualities)} to {max(qualities)}")


if __name__ == "__main__":
    main()
