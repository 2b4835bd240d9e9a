"""miniseed.py DEVICE FILE: appends a geophone's samples, one integer to a line of input, as miniSEED 2.

When a sample comes proves little of when it was taken. So a record has a timing quality only if one of its lines is
`SAMPLE TAKEN_NS ERROR_NS`: the driver's reading of CLOCK_MONOTONIC_RAW for that sample, and how far it may be out.
Any other is dated by its first line's arrival, and marked questionable. It needs no library but meshtime.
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
from typing import NamedTuple

import meshtime

RATE_HZ = 100
RATE_PPM = 300  # How far the digitizer's rate may be from that, by the host's raw clock.
SAMPLES_PER_RECORD = 100
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80


class Block(NamedTuple):
    lines: list[list[str]]
    came: meshtime.Moment | None  # When the first did, if the device saw that.
    raw_ns: tuple[int, int]  # The raw clock, just before and after.
    host_ns: int


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def first_taken(block: Block) -> list[meshtime.Moment]:
    """The earliest and the latest at which the first sample was taken, if the driver dated any."""
    for index, (_, *dated) in enumerate(block.lines):
        if dated and block.came:
            taken_ns, error_ns = map(int, dated)
            since_ns = index * 10**9 // RATE_HZ
            error_ns = abs(error_ns) + since_ns * RATE_PPM // 10**6 + 2
            # The device's counter is the raw clock less a constant.
            counter_ns = block.came.counter_ns + taken_ns - since_ns
            return [meshtime.Moment(counter_ns - block.raw_ns[1] - error_ns, block.came.boot),
                    meshtime.Moment(counter_ns - block.raw_ns[0] + error_ns, block.came.boot)]
    return []


def start_and_quality(device: meshtime.Client, block: Block) -> tuple[int, int]:
    """POSIX nanoseconds, and 0 to 100: full marks within 10 us of UTC, 20 fewer for each tenfold, 0 if unproven."""
    answers, taken = [], first_taken(block)
    with contextlib.suppress(meshtime.Error):
        answers = device.answers_at(taken or [block.came]) if block.came else []
    if taken and answers and (first := answers[0].utc_interval) and (last := answers[1].utc_interval):
        # A record's start is in whole microseconds.
        tenfolds = math.log10(max((last.latest_ns - first.earliest_ns) / 2 + 1000, 10_000) / 10_000)
        return (first.earliest_ns + last.latest_ns) // 2, max(int(100 - 20 * tenfolds), 0)
    return meshtime.to_posix(answers[0].time_ns) if answers and answers[0].time_ns is not None else block.host_ns, 0


def record(number: int, start_ns: int, quality: int, samples: list[int]) -> bytes:
    tenths_of_ms, micros = divmod(start_ns // 1000 + 50, 100)
    seconds, fraction = divmod(tenths_of_ms, 10_000)
    date = time.gmtime(seconds)
    start = struct.pack(">HHBBBxH", date.tm_year, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, fraction)
    flags = (CLOCK_LOCKED, 0) if quality else (0, TIME_QUESTIONABLE)
    # The fixed header; blockette 1000 (big-endian 32-bit integers, 512 bytes); blockette 1001 (the timing).
    head = b"%06dD MINE   HHZXX" % number + start
    head += struct.pack(">HhhxBBB4xHH", len(samples), RATE_HZ, 1, *flags, 2, 64, 48)
    head += struct.pack(">HHBBBx", 1000, 56, 3, 1, 9) + struct.pack(">HHBbxx", 1001, 0, quality, micros - 50)
    return (head + struct.pack(f">{len(samples)}i", *samples)).ljust(512, b"\0")


def arrivals() -> Iterator[tuple[list[str], bool]]:
    """Each line's words, and whether it was waiting at the start. Nothing says when such a one came."""
    waiting = 0
    with contextlib.suppress(OSError):
        waiting = int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
    for line in open(0, "rb", closefd=False):
        if words := line.decode("utf-8-sig", "replace").split():
            yield words, waiting > 0
        waiting -= len(line)


def listen(device: meshtime.Client, blocks: "queue.SimpleQueue[Block | None]") -> None:
    """It does nothing but read and capture, so that no sample waits undated behind the daemon or the disk."""
    try:
        samples = arrivals()
        for line, was_waiting in samples:
            moment, host_ns, before = None, time.time_ns(), raw_ns()
            with contextlib.suppress(meshtime.Error):
                moment = device.capture()
            after = raw_ns()
            lines = [line, *(each for each, _ in itertools.islice(samples, SAMPLES_PER_RECORD - 1))]
            undated = was_waiting and all(len(each) == 1 for each in lines)
            blocks.put(Block(lines, None if undated else moment, (before, after), host_ns))
    finally:
        blocks.put(None)


def main() -> None:
    device = meshtime.Client(sys.argv[1])
    blocks: queue.SimpleQueue[Block | None] = queue.SimpleQueue()
    threading.Thread(target=listen, args=(device, blocks), daemon=True).start()
    with open(sys.argv[2], "ab", buffering=0) as file:
        for number, block in enumerate(iter(blocks.get, None), 1):
            samples = [int(line[0]) for line in block.lines]
            file.write(record(number % 10**6, *start_and_quality(device, block), samples))


if __name__ == "__main__":
    main()
