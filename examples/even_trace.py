"""even_trace.py FILE OUT: puts what miniseed.py recorded on an even grid of UTC. It needs ObsPy.

Each record has its own start. ObsPy keeps only a trace's first, and spaces the rest at the nominal rate, so an hour
from a crystal that is 50 ppm out would end 180 ms out. This resamples each trace by the starts of all its records.
"""

import calendar
import struct
import sys
from collections.abc import Iterator

import numpy
import obspy  # type: ignore[import]
from scipy import ndimage  # type: ignore[import]


def records(path: str) -> Iterator[tuple[int, int, int]]:
    """Each one's start in POSIX nanoseconds, its number of samples, and its timing quality."""
    with open(path, "rb") as file:
        while record := file.read(512):
            year, day, *clock, tenths, count = struct.unpack_from(">HHBBBxHH", record, 20)
            quality, micros = struct.unpack_from(">Bb", record, 60)
            yield (calendar.timegm((year, 1, day, *clock)) * 10**6 + tenths * 100 + micros) * 1000, count, quality


def main() -> None:
    stream, heads, qualities = obspy.read(sys.argv[1]), records(sys.argv[1]), []
    for trace in stream:
        # Where each record's first sample is in the trace, and when it was taken, in periods from the trace's start.
        places, times, place, rate_hz = [], [], 0, trace.stats.sampling_rate
        while place < trace.stats.npts:
            start_ns, count, quality = next(heads)
            places.append(place)
            times.append((start_ns - trace.stats.starttime.ns) * rate_hz / 1e9)
            qualities.append(quality)
            place += count
        end = times[-1] + count - 1
        grid = numpy.interp(numpy.arange(int(end) + 1), [*times, end], [*places, place - 1])
        trace.data = ndimage.map_coordinates(trace.data, [grid], output=float, order=5, mode="nearest")
    stream.write(sys.argv[2], "MSEED", encoding="FLOAT64", reclen=4096)
    print(f"traces: {len(stream)}; timing quality: from {min(qualities)} to {max(qualities)}")


if __name__ == "__main__":
    main()
