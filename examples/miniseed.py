"""miniseed.py DEVICE FILE [RATE_HZ [PPM]]: appends a geophone's samples, an integer to a line of input, as miniSEED 2.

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
RATE_PPM = 100.0  # How far the digitizer's true rate may be from that.
LONGEST_SLEW_NS = 50_000_000
SAMPLES_PER_RECORD = 100
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80


class Block(NamedTuple):
    lines: list[list[str]]
    came: meshtime.Moment | None  # When the first did, if the device saw that.
    host_ns: int


class Dater:
    """Gives each record its start, in POSIX nanoseconds, and its timing quality."""

    def __init__(self, device: meshtime.Client, rate_hz: int, ppm: float) -> None:
        self.device, self.rate_hz, self.ppm = device, rate_hz, ppm
        self.clock = meshtime.SampleClock(device, rate_hz, ppm)
        self.expected_ns: int | None = None  # Where the last record ended, if it was proven.

    def tie(self, sample: int, taken_ns: int, error_ns: int) -> None:
        # While the device has no time, the digitizer's own crystal carries it.
        with contextlib.suppress(meshtime.Refused, meshtime.Unreachable):
            span = self.device.span_of(time.CLOCK_MONOTONIC_RAW, taken_ns, error_ns)
            try:
                self.clock.tie(sample, span)
            except meshtime.BadInput as contradiction:
                print(f"{contradiction}. Starting afresh", file=sys.stderr)
                self.clock, self.expected_ns = meshtime.SampleClock(self.device, self.rate_hz, self.ppm), None
                self.clock.tie(sample, span)

    def answers(self, first: int, block: Block) -> list[meshtime.Answer]:
        """For its first sample and its last, if the driver dated any."""
        dated = next(((first + index, *map(int, line[1:])) for index, line in enumerate(block.lines) if line[1:]), None)
        try:
            if dated:
                self.tie(*dated)
                return [self.clock.answer(first), self.clock.answer(first + len(block.lines) - 1)]
        except meshtime.BadInput as fault:
            print(fault, file=sys.stderr)
        except meshtime.Refused:
            pass  # Nothing has been tied yet.
        return []

    def unproven(self, answers: list[meshtime.Answer], block: Block) -> int:
        with contextlib.suppress(meshtime.Error):
            answers = answers or (self.device.answers_at([block.came]) if block.came else [])
        return meshtime.to_posix(answers[0].time_ns) if answers and answers[0].time_ns is not None else block.host_ns

    def date(self, first: int, block: Block) -> tuple[int, int]:
        """Quality is 100 if every sample is proven within 10 us of UTC, 20 less for each tenfold, and 0 if unproven."""
        answers = self.answers(first, block)
        expected, self.expected_ns = self.expected_ns, None
        if not (answers and (head := answers[0].utc_interval) and (tail := answers[1].utc_interval)):
            return self.unproven(answers, block), 0
        guess = answers[0].time_ns
        start = sum(head) // 2 if guess is None else meshtime.to_posix(guess)
        start = min(max(start, head.earliest_ns), head.latest_ns)
        # Readers break a trace at a jump of half a sample, so a small correction is spread over some records.
        if expected is not None and abs(start - expected) < LONGEST_SLEW_NS:
            step = 10**9 // self.rate_hz // 4
            start = min(max(start, expected - step), expected + step)
        end = start + (len(block.lines) - 1) * 10**9 // self.rate_hz
        self.expected_ns = start + len(block.lines) * 10**9 // self.rate_hz
        # A record's start is in whole microseconds, and a sample between the two ends may stray from their line.
        doubt = max(abs(edge - stated) for stated, edges in ((start, head), (end, tail)) for edge in edges)
        doubt += 1000 + math.ceil((end - start) * self.ppm / 2e6)
        return start, max(int(100 - 20 * math.log10(max(doubt, 10_000) / 10_000)), 0)


def record(number: int, start_ns: int, quality: int, rate_hz: int, samples: list[int]) -> bytes:
    tenths_of_ms, micros = divmod(start_ns // 1000 + 50, 100)
    seconds, fraction = divmod(tenths_of_ms, 10_000)
    date = time.gmtime(seconds)
    start = struct.pack(">HHBBBxH", date.tm_year, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, fraction)
    flags = (CLOCK_LOCKED, 0) if quality else (0, TIME_QUESTIONABLE)
    # The fixed header; blockette 1000 (big-endian 32-bit integers, 512 bytes); blockette 1001 (the timing).
    head = b"%06dD MINE   HHZXX" % number + start
    head += struct.pack(">HhhxBBB4xHH", len(samples), rate_hz, 1, *flags, 2, 64, 48)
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
            moment, host_ns = None, time.time_ns()
            with contextlib.suppress(meshtime.Error):
                moment = device.capture()
            lines = [line, *(each for each, _ in itertools.islice(samples, SAMPLES_PER_RECORD - 1))]
            undated = was_waiting and all(len(each) == 1 for each in lines)
            blocks.put(Block(lines, None if undated else moment, host_ns))
    finally:
        blocks.put(None)


def main() -> None:
    device, rate_hz = meshtime.Client(sys.argv[1]), int(sys.argv[3]) if sys.argv[3:] else RATE_HZ
    if not 0 < rate_hz < 2**15:
        sys.exit("the rate must be from 1 to 32767 Hz")
    dater = Dater(device, rate_hz, float(sys.argv[4]) if sys.argv[4:] else RATE_PPM)
    blocks: queue.SimpleQueue[Block | None] = queue.SimpleQueue()
    threading.Thread(target=listen, args=(device, blocks), daemon=True).start()
    with open(sys.argv[2], "ab", buffering=0) as file:
        for number, block in enumerate(iter(blocks.get, None), 1):
            samples = [int(line[0]) for line in block.lines]
            start_ns, quality = dater.date((number - 1) * SAMPLES_PER_RECORD, block)
            file.write(record(number % 10**6, start_ns, quality, rate_hz, samples))


if __name__ == "__main__":
    main()
