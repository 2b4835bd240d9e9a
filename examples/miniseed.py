"""miniseed.py DEVICE FILE [RATE_HZ [PPM]]: appends a geophone's samples, an integer to a line of input, as miniSEED 2.

When a sample comes proves little of when it was taken. So a record has a timing quality only if one of its lines is
`SAMPLE TAKEN_NS ERROR_NS`: the driver's reading of CLOCK_MONOTONIC_RAW for that sample, and how far it may be out.
Any other is dated by its first line's arrival, and marked questionable. So is one in which samples may have been
lost. A spoilt line is left out. The station is named after the file. It needs no library but meshtime.
"""

import contextlib
import fcntl
import itertools
import math
import queue
import re
import struct
import sys
import termios
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import meshtime

RATE_HZ = 100
RATE_PPM = 100.0  # How far the digitizer's true rate may be from that.
LONGEST_SLEW_NS = 50_000_000
SAMPLES_PER_RECORD = 100
LONGEST_WAIT_S = 10  # For the timestamp that shows that none of a record's last samples was lost.
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80


class Line(NamedTuple):
    value: int
    taken_ns: int | None = None
    error_ns: int = 0


class Block(NamedTuple):
    first: int  # Its first sample's number.
    lines: list[Line]
    came: meshtime.Moment | None  # When the first did, if the device saw that.
    host_ns: int
    is_after_a_gap: bool  # A spoilt line may have been any number of samples.


class Dater:
    """Gives each record its start, in POSIX nanoseconds, and its timing quality."""

    def __init__(self, device: meshtime.Client, rate_hz: int, ppm: float) -> None:
        self.device, self.rate_hz, self.ppm = device, rate_hz, ppm
        self.waiting: list[Block] = []  # For a later tie.
        self.start_afresh()

    def start_afresh(self) -> None:
        self.clock = meshtime.SampleClock(self.device, self.rate_hz, self.ppm)
        self.tied = -1  # The last sample that is.
        self.expected_ns: int | None = None  # Where the last record ended, if it was proven.

    def tie(self, sample: int, line: Line) -> bool:
        """False if the timestamp cannot be right, or samples were lost before it."""
        assert line.taken_ns is not None
        try:
            self.clock.tie(sample, self.device.span_of(time.CLOCK_MONOTONIC_RAW, line.taken_ns, line.error_ns))
            self.tied = sample
        except (meshtime.Refused, meshtime.Unreachable):
            pass  # While the device has no time, the digitizer's own crystal carries it.
        except meshtime.BadInput as fault:
            print(f"{fault}. Starting afresh", file=sys.stderr)
            return False
        return True

    def dated(self, blocks: Iterator[Block]) -> Iterator[tuple[Block, int, int]]:
        """Each with its start and quality, once it need wait no longer."""
        for block in blocks:
            if block.is_after_a_gap:
                yield from self.release(len(self.waiting))
                self.start_afresh()
            yield from self.take(block)
        yield from self.release(len(self.waiting))

    def take(self, block: Block) -> Iterator[tuple[Block, int, int]]:
        self.waiting.append(block)
        dated = [each for each in enumerate(block.lines, block.first) if each[1].taken_ns is not None]
        if not all(self.tie(*each) for each in dated[:1] + dated[1:][-1:]):
            yield from self.release(len(self.waiting), is_doubted=True)
            self.start_afresh()
            self.tie(*dated[-1])
        while self.waiting:
            oldest = self.waiting[0]
            may_be_proven = self.tied >= 0 and any(line.taken_ns is not None for line in oldest.lines)
            if (may_be_proven and self.tied < oldest.first + len(oldest.lines) - 1
                    and block.first - oldest.first < LONGEST_WAIT_S * self.rate_hz):
                break
            yield from self.release(1)

    def release(self, count: int, is_doubted: bool = False) -> Iterator[tuple[Block, int, int]]:
        blocks, self.waiting = self.waiting[:count], self.waiting[count:]
        for block in blocks:
            yield block, *self.date(block, is_doubted)

    def answers(self, block: Block) -> list[meshtime.Answer]:
        """For its first sample and its last, as far as the driver's timestamps go."""
        found = []
        with contextlib.suppress(meshtime.Refused):
            if any(line.taken_ns is not None for line in block.lines):
                found.append(self.clock.answer(block.first))
                found.append(self.clock.answer(block.first + len(block.lines) - 1))
        return found

    def unproven(self, answers: list[meshtime.Answer], block: Block) -> int:
        with contextlib.suppress(meshtime.Error):
            answers = answers or (self.device.answers_at([block.came]) if block.came else [])
        return meshtime.to_posix(answers[0].time_ns) if answers and answers[0].time_ns is not None else block.host_ns

    def date(self, block: Block, is_doubted: bool) -> tuple[int, int]:
        """Quality is 100 if every sample is proven within 10 us of UTC, 20 less for each tenfold, and 0 if unproven."""
        answers = self.answers(block)
        expected, self.expected_ns = self.expected_ns, None
        if is_doubted or not (answers[1:] and (head := answers[0].utc_interval) and (tail := answers[1].utc_interval)):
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


def record(number: int, station: bytes, start_ns: int, quality: int, rate_hz: int, samples: list[int]) -> bytes:
    tenths_of_ms, micros = divmod(start_ns // 1000 + 50, 100)
    seconds, fraction = divmod(tenths_of_ms, 10_000)
    date = time.gmtime(seconds)
    start = struct.pack(">HHBBBxH", date.tm_year, date.tm_yday, date.tm_hour, date.tm_min, date.tm_sec, fraction)
    flags = (CLOCK_LOCKED, 0) if quality else (0, TIME_QUESTIONABLE)
    # The fixed header; blockette 1000 (big-endian 32-bit integers, 512 bytes); blockette 1001 (the timing).
    head = b"%06dD %-5s  HHZXX" % (number % 10**6, station) + start
    head += struct.pack(">HhhxBBB4xHH", len(samples), rate_hz, 1, *flags, 2, 64, 48)
    head += struct.pack(">HHBBBx", 1000, 56, 3, 1, 9) + struct.pack(">HHBbxx", 1001, 0, quality, micros - 50)
    return (head + struct.pack(f">{len(samples)}i", *samples)).ljust(512, b"\0")


def parsed(words: list[str]) -> Line | None:
    """None if it is spoilt."""
    if len(words) in (1, 3) and all(re.fullmatch("[-+]?[0-9]{1,19}", word) for word in words):
        value, *timing = map(int, words)
        if -2**31 <= value < 2**31 and all(0 <= each < 2**63 for each in timing):
            return Line(value, *timing)
    print(f"this is no sample, and is left out: {' '.join(words)[:60]!r}", file=sys.stderr)
    return None


def arrivals() -> Iterator[tuple[Line | None, bool]]:
    """Each line, and whether it was waiting at the start. Nothing says when such a one came."""
    waiting = 0
    with contextlib.suppress(OSError):
        waiting = int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
    for line in open(0, "rb", closefd=False):
        if words := line.decode("utf-8-sig", "replace").split():
            yield parsed(words), waiting > 0
        waiting -= len(line)


def listen(device: meshtime.Client, blocks: "queue.SimpleQueue[Block | None]") -> None:
    """It does nothing but read and capture, so that no sample waits undated behind the daemon or the disk."""
    try:
        samples, first, is_after_a_gap = arrivals(), 0, False
        for line, was_waiting in samples:
            if not line:
                is_after_a_gap = True
                continue
            moment, host_ns, lines = None, time.time_ns(), [line]
            with contextlib.suppress(meshtime.Error):
                moment = device.capture()
            for line, _ in itertools.islice(samples, SAMPLES_PER_RECORD - 1):
                if not line:
                    break
                lines.append(line)
            undated = was_waiting and all(each.taken_ns is None for each in lines)
            blocks.put(Block(first, lines, None if undated else moment, host_ns, is_after_a_gap))
            first, is_after_a_gap = first + len(lines), not line
    finally:
        blocks.put(None)


def main() -> None:
    device, rate_hz = meshtime.Client(sys.argv[1]), int(sys.argv[3]) if sys.argv[3:] else RATE_HZ
    if not 0 < rate_hz < 2**15:
        sys.exit("the rate must be from 1 to 32767 Hz")
    dater = Dater(device, rate_hz, float(sys.argv[4]) if sys.argv[4:] else RATE_PPM)
    station = re.sub("[^A-Z0-9]", "", Path(sys.argv[2]).stem.upper())[-5:].encode() or b"MINE"
    blocks: queue.SimpleQueue[Block | None] = queue.SimpleQueue()
    threading.Thread(target=listen, args=(device, blocks), daemon=True).start()
    with open(sys.argv[2], "ab", buffering=0) as file:
        for number, (block, start_ns, quality) in enumerate(dater.dated(iter(blocks.get, None)), 1):
            file.write(record(number, station, start_ns, quality, rate_hz, [line.value for line in block.lines]))


if __name__ == "__main__":
    main()
