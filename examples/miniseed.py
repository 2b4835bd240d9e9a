"""miniseed.py DEVICE FILE: writes a geophone's samples, one integer to a line of input, as miniSEED 2.

Each record's start and timing quality come from the device. It needs no library but meshtime.
"""

import itertools
import math
import struct
import sys
import time

import meshtime

RATE_HZ = 100
SAMPLES_PER_RECORD = 100
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80


def start_and_quality(answer: meshtime.Answer) -> tuple[int, int]:
    """POSIX nanoseconds, and 0 to 100: full marks within 10 us of UTC, 20 fewer for each tenfold, 0 if unproven."""
    if utc := answer.utc_interval:
        tenfolds = math.log10(max(utc.half_width_ns, 10_000) / 10_000)
        return utc.earliest_ns + utc.half_width_ns, max(int(100 - 20 * tenfolds), 0)
    if answer.time_ns is None:
        sys.exit(f"unsynchronized: {answer.reason}")
    return meshtime.to_posix(answer.time_ns), 0


def record(number: int, answer: meshtime.Answer, samples: list[int]) -> bytes:
    start_ns, quality = start_and_quality(answer)
    tenths_of_ms, micros = divmod(start_ns // 1000 + 50, 100)
    seconds, fraction = divmod(tenths_of_ms, 10_000)
    date = time.gmtime(seconds)
    start = struct.pack(">HHBBBxH", date.tm_year, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, fraction)
    flags = (CLOCK_LOCKED if answer.anchored else 0, 0 if quality else TIME_QUESTIONABLE)
    # The fixed header; blockette 1000 (big-endian 32-bit integers, 512 bytes); blockette 1001 (the timing).
    head = b"%06dD MINE   HHZXX" % number + start
    head += struct.pack(">HhhxBBB4xHH", len(samples), RATE_HZ, 1, *flags, 2, 64, 48)
    head += struct.pack(">HHBBBx", 1000, 56, 3, 1, 9) + struct.pack(">HHBbxx", 1001, 0, quality, micros - 50)
    return (head + struct.pack(f">{len(samples)}i", *samples)).ljust(512, b"\0")


def main() -> None:
    device = meshtime.Client(sys.argv[1])
    with open(sys.argv[2], "wb") as file:
        for number, line in enumerate(sys.stdin, 1):
            first_sample = device.capture()
            samples = [int(each) for each in (line, *itertools.islice(sys.stdin, SAMPLES_PER_RECORD - 1))]
            file.write(record(number % 10**6, device.answers_at([first_sample])[0], samples))


if __name__ == "__main__":
    main()
