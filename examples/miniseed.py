"""miniseed.py DEVICE FILE: appends a geophone's samples, one integer to a line of input, as miniSEED 2.

Each record's start and timing quality come from the device. It needs no library but meshtime.
"""

import contextlib
import fcntl
import itertools
import math
import queue
import struct
import sys
import termios
import threading
import time
from collections.abc import Iterator

import meshtime

RATE_HZ = 100
SAMPLES_PER_RECORD = 100
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80

# A record's lines, and when the first came: by the device, if it saw that, and by the host's clock.
Block = tuple[list[str], meshtime.Moment | None, int]


def start_and_quality(answer: meshtime.Answer | None, host_ns: int) -> tuple[int, int]:
    """POSIX nanoseconds, and 0 to 100: full marks within 10 us of UTC, 20 fewer for each tenfold, 0 if unproven."""
    if answer and (utc := answer.utc_interval):
        tenfolds = math.log10(max(utc.half_width_ns, 10_000) / 10_000)
        return utc.earliest_ns + utc.half_width_ns, max(int(100 - 20 * tenfolds), 0)
    return meshtime.to_posix(answer.time_ns) if answer and answer.time_ns is not None else host_ns, 0


def record(number: int, answer: meshtime.Answer | None, host_ns: int, samples: list[int]) -> bytes:
    start_ns, quality = start_and_quality(answer, host_ns)
    tenths_of_ms, micros = divmod(start_ns // 1000 + 50, 100)
    seconds, fraction = divmod(tenths_of_ms, 10_000)
    date = time.gmtime(seconds)
    start = struct.pack(">HHBBBxH", date.tm_year, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, fraction)
    flags = (CLOCK_LOCKED if answer and answer.anchored else 0, 0 if quality else TIME_QUESTIONABLE)
    # The fixed header; blockette 1000 (big-endian 32-bit integers, 512 bytes); blockette 1001 (the timing).
    head = b"%06dD MINE   HHZXX" % number + start
    head += struct.pack(">HhhxBBB4xHH", len(samples), RATE_HZ, 1, *flags, 2, 64, 48)
    head += struct.pack(">HHBBBx", 1000, 56, 3, 1, 9) + struct.pack(">HHBbxx", 1001, 0, quality, micros - 50)
    return (head + struct.pack(f">{len(samples)}i", *samples)).ljust(512, b"\0")


def arrivals() -> Iterator[tuple[str, bool]]:
    """Each sample, and whether it was waiting at the start. Nothing says when such a one came."""
    waiting = 0
    with contextlib.suppress(OSError):
        waiting = int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
    for line in open(0, "rb", closefd=False):
        if sample := line.decode("utf-8-sig", "replace").strip():
            yield sample, waiting > 0
        waiting -= len(line)


def listen(device: meshtime.Client, blocks: "queue.SimpleQueue[Block | None]") -> None:
    """It does nothing but read and capture, so that no sample waits undated behind the daemon or the disk."""
    try:
        samples = arrivals()
        for line, was_waiting in samples:
            moment, host_ns = None, time.time_ns()
            with contextlib.suppress(meshtime.Error):
                moment = None if was_waiting else device.capture()
            rest = [each for each, _ in itertools.islice(samples, SAMPLES_PER_RECORD - 1)]
            blocks.put(([line, *rest], moment, host_ns))
    finally:
        blocks.put(None)


def main() -> None:
    device = meshtime.Client(sys.argv[1])
    blocks: queue.SimpleQueue[Block | None] = queue.SimpleQueue()
    threading.Thread(target=listen, args=(device, blocks), daemon=True).start()
    with open(sys.argv[2], "ab", buffering=0) as file:
        for number, (lines, moment, host_ns) in enumerate(iter(blocks.get, None), 1):
            answer = None
            with contextlib.suppress(meshtime.Error):
                answer = device.answers_at([moment])[0] if moment else None
            file.write(record(number % 10**6, answer, host_ns, [int(line) for line in lines]))


if __name__ == "__main__":
    main()
