"""miniseed.py DEVICE FILE [RATE_HZ [PPM]]: appends a geophone's samples, an integer to a line of input, as miniSEED 2.

When a sample comes proves little of when it was taken. So a record has a timing quality only if one of its lines is
`SAMPLE TAKEN_NS ERROR_NS`: the driver's reading of CLOCK_MONOTONIC_RAW for that sample, and how far it may be out.
Samples may be lost anywhere, so it must also lie between two such timestamps that agree with the count. Any other is
marked questionable. A spoilt line is left out. The station is named after the file. It needs no library but meshtime.
"""

import contextlib
import fcntl
import math
import os
import queue
import re
import select
import signal
import struct
import sys
import termios
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, TypeVar

import meshtime

RATE_HZ = 100
RATE_PPM = 100.0  # How far the digitizer's true rate may be from that.
HOST_PPM = 201.0  # And that of any device's counter from true.
LONGEST_SLEW_NS = 50_000_000
SAMPLES_PER_RECORD = 100
FEWEST_CUT_OUT = 10  # Fewer proven samples are not worth a record of their own.
LONGEST_WAIT_S = 10  # For the rest of a record, and the timestamp after it. A slow digitizer gets three records' time.
DAEMON_WAIT_S = 5
CLOCK_LOCKED = 0x20
TIME_QUESTIONABLE = 0x80
T = TypeVar("T")


class Line(NamedTuple):
    value: int
    taken_ns: int | None = None
    error_ns: int = 0


class Timestamp(NamedTuple):
    sample: int
    taken_ns: int
    error_ns: int


class Record(NamedTuple):
    start_ns: int  # POSIX.
    quality: int
    samples: list[int]


@dataclass
class Stretch:
    """The samples from one timestamp to another, where each timestamp agrees with the one before."""

    clock: meshtime.SampleClock
    first: int
    last: Timestamp
    tied: Timestamp | None = None  # The last that the clock has.
    unseen: int = 0  # How many samples may have been lost since that, within the timestamps' errors.
    expected: tuple[int, int] | None = None  # The sample after its last proven record, and when that would start.


@dataclass
class Block:
    first: int  # Its first sample's number.
    came: meshtime.Moment | None  # When that did, if the device saw it.
    host_ns: int
    began_s: float  # On the monotonic clock.
    is_after_a_gap: bool  # A spoilt line may have been any number of samples.
    was_waiting: bool
    samples: list[int] = field(default_factory=list)
    timestamps: list[Timestamp] = field(default_factory=list)
    stretches: list[Stretch] = field(default_factory=list)
    unseen_ns: int = 0  # How far a loss that is too small to show may have moved its samples.

    @property
    def end(self) -> int:
        return self.first + len(self.samples)


class Suspends:
    """The timestamps' clock stands still while the host sleeps, so they hide the samples that are lost meanwhile."""

    READ_WITHIN_NS = 200_000

    def __init__(self) -> None:
        self.looked_ns, self.slept_ns = -2**63, 0
        self.windows: list[tuple[int, int]] = []  # Each holds one, on that clock.
        self.look()

    def look(self) -> None:
        while True:
            began_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            slept_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)
            if (now_ns := time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)) - began_ns < self.READ_WITHIN_NS:
                break
        if slept_ns - self.slept_ns > 2 * self.READ_WITHIN_NS:
            self.windows.append((self.looked_ns, now_ns))
        self.looked_ns, self.slept_ns = began_ns, slept_ns

    def may_part(self, earlier: Timestamp, later: Timestamp) -> bool:
        self.look()
        return any(earlier.taken_ns - earlier.error_ns <= until and since <= later.taken_ns + later.error_ns
                   for since, until in self.windows)


class Dater:
    """Makes records of blocks, and gives each its start and its timing quality."""

    def __init__(self, device: meshtime.Client, rate_hz: int, ppm: float) -> None:
        self.device, self.rate_hz, self.ppm = device, rate_hz, ppm
        meshtime.SampleClock(device, rate_hz, ppm)  # It refuses a bad rating before any sample is read.
        self.patience_s = max(LONGEST_WAIT_S, 3 * SAMPLES_PER_RECORD / rate_hz)
        self.waiting: list[Block] = []  # For a later timestamp.
        self.stretch: Stretch | None = None
        self.ask_at_s = 0.0
        self.suspends = Suspends()

    def ask(self, question: Callable[[], T]) -> T:
        """A daemon that hangs gets only half of the time, so that the samples are still written."""
        if (began_s := time.monotonic()) < self.ask_at_s:
            raise meshtime.Unreachable("the daemon has just failed to reply")
        try:
            return question()
        except meshtime.Unreachable:
            self.ask_at_s = 2 * time.monotonic() - began_s
            raise

    def most_lost(self, earlier: Timestamp, later: Timestamp) -> int | None:
        """How many samples may have been lost between them. None if they contradict the count, or cannot tell."""
        if self.suspends.may_part(earlier, later):
            return None
        passed, error = later.taken_ns - earlier.taken_ns, earlier.error_ns + later.error_ns + 2
        least, most = ((passed + sign * error) * self.rate_hz / 1e9 * (1 + sign * self.ppm / 1e6)
                       * (1 + sign * HOST_PPM / 1e6) for sign in (-1, 1))
        count = later.sample - earlier.sample
        return int(most) - count if least <= count <= most else None

    def follow(self, timestamp: Timestamp) -> Stretch:
        """The stretch that it ends. This needs no daemon, so a loss shows whatever becomes of that."""
        stretch = self.stretch
        if not stretch or (lost := self.most_lost(stretch.last, timestamp)) is None:
            if stretch and stretch.first < stretch.last.sample:
                print(f"samples were lost before sample {timestamp.sample}, or a timestamp is wrong", file=sys.stderr)
            clock = meshtime.SampleClock(self.device, self.rate_hz, self.ppm)
            self.stretch = Stretch(clock, timestamp.sample, timestamp)
            return self.stretch
        in_all = self.most_lost(stretch.tied, timestamp) if stretch.tied else None
        stretch.unseen = stretch.unseen + lost if in_all is None else min(stretch.unseen + lost, in_all)
        if stretch.unseen:
            unseen_ns = stretch.unseen * 10**9 // self.rate_hz + 2 * max(stretch.last.error_ns, timestamp.error_ns)
            for block in self.waiting:
                block.unseen_ns = max(block.unseen_ns, unseen_ns)
        stretch.last = timestamp
        return stretch

    def tie(self, stretch: Stretch) -> None:
        sample, taken_ns, error_ns = stretch.last
        try:
            self.ask(lambda: stretch.clock.tie(
                sample, self.device.span_of(time.CLOCK_MONOTONIC_RAW, taken_ns, error_ns), DAEMON_WAIT_S))
            stretch.tied, stretch.unseen = stretch.last, 0
        except (meshtime.Refused, meshtime.Unreachable):
            pass  # While the device has no time, the digitizer's own crystal carries it.
        except meshtime.BadInput as fault:
            print(f"{fault}. Starting afresh", file=sys.stderr)
            stretch.last, self.stretch = stretch.tied or stretch.last, None

    def take(self, block: Block) -> None:
        if block.is_after_a_gap:
            self.stretch = None
        self.waiting.append(block)
        block.stretches = [self.stretch] if self.stretch else []
        for timestamp in block.timestamps:
            if (stretch := self.follow(timestamp)).first == timestamp.sample:
                block.stretches.append(stretch)
            if timestamp in (block.timestamps[0], block.timestamps[-1]):
                self.tie(stretch)

    def dated(self, blocks: "queue.SimpleQueue[Block | None]") -> Iterator[Record]:
        """Each record, once it need wait no longer."""
        while True:
            left_s = self.waiting[0].began_s + self.patience_s - time.monotonic() if self.waiting else None
            try:
                block = blocks.get(timeout=left_s and max(left_s, 0))
            except queue.Empty:
                yield from self.release(time.monotonic())
                continue
            if not block:
                break
            self.take(block)
            yield from self.release(block.began_s)
        yield from self.release(math.inf)

    def release(self, now_s: float) -> Iterator[Record]:
        while self.waiting:
            block = self.waiting[0]
            if (block.timestamps and self.stretch and self.stretch.last.sample < block.end - 1
                    and now_s < block.began_s + self.patience_s):
                return
            yield from self.records(self.waiting.pop(0))

    def records(self, block: Block) -> Iterator[Record]:
        """It is cut where a stretch begins or ends, so that what is proven keeps its quality."""
        done = block.first
        for stretch in block.stretches if block.timestamps else []:
            first, end = max(block.first, stretch.first), min(block.end, stretch.last.sample + 1)
            is_worth_it = end - first >= min(FEWEST_CUT_OUT, len(block.samples))
            if is_worth_it and (part := self.proven(block, stretch, first, end)):
                if done < first:
                    yield self.unproven(block, done, first)
                yield part
                done = end
        if done < block.end:
            yield self.unproven(block, done, block.end)

    def unproven(self, block: Block, first: int, end: int) -> Record:
        """It goes by the nearest timestamp, or else by the block's arrival."""
        samples = block.samples[first - block.first:end - block.first]
        for stretch in sorted(block.stretches if block.timestamps else [],
                              key=lambda each: max(each.first - first, first - each.last.sample)):
            with contextlib.suppress(meshtime.Error):
                if (guess := stretch.clock.answer(first).time_ns) is not None:
                    return Record(meshtime.to_posix(guess), 0, samples)
        came_ns = block.host_ns
        if block.came and (block.timestamps or not block.was_waiting):
            moments = [block.came]
            with contextlib.suppress(meshtime.Error):
                if (guess := self.ask(lambda: self.device.answers_at(moments, DAEMON_WAIT_S))[0].time_ns) is not None:
                    came_ns = meshtime.to_posix(guess)
        return Record(came_ns + (first - block.first) * 10**9 // self.rate_hz, 0, samples)

    def proven(self, block: Block, stretch: Stretch, first: int, end: int) -> Record | None:
        """Quality is 100 if every sample is proven within 10 us of UTC, and 20 less for each tenfold."""
        assert stretch.first <= first < end <= stretch.last.sample + 1
        try:
            answers = stretch.clock.answer(first), stretch.clock.answer(end - 1)
        except meshtime.Refused:
            return None
        if not ((head := answers[0].utc_interval) and (tail := answers[1].utc_interval)):
            return None
        guess = answers[0].time_ns
        start = sum(head) // 2 if guess is None else meshtime.to_posix(guess)
        start = min(max(start, head.earliest_ns), head.latest_ns)
        # Readers break a trace at a jump of half a sample, so a small correction is spread over some records.
        if stretch.expected and stretch.expected[0] == first and abs(start - stretch.expected[1]) < LONGEST_SLEW_NS:
            step = 10**9 // self.rate_hz // 4
            start = min(max(start, stretch.expected[1] - step), stretch.expected[1] + step)
        last = start + (end - first - 1) * 10**9 // self.rate_hz
        stretch.expected = end, start + (end - first) * 10**9 // self.rate_hz
        # A record's start is in whole microseconds, and a sample between the two ends may stray from their line.
        doubt = max(abs(edge - stated) for stated, edges in ((start, head), (last, tail)) for edge in edges)
        doubt += 1000 + math.ceil((last - start) * self.ppm / 2e6) + block.unseen_ns
        quality = max(int(100 - 20 * math.log10(max(doubt, 10_000) / 10_000)), 0)
        return Record(start, quality, block.samples[first - block.first:end - block.first])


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


def unread_bytes() -> int:
    with contextlib.suppress(OSError):
        return int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
    return 0


def stop_signals() -> int:
    """A descriptor that can be read once the recorder has been told to stop."""
    told, tell = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(tell)
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, lambda *_: None)
    return told


class Listener:
    """It does nothing but read and capture, so that no sample waits undated behind the daemon or the disk."""

    def __init__(self, device: meshtime.Client, patience_s: float) -> None:
        self.device, self.patience_s = device, patience_s
        self.blocks: queue.SimpleQueue[Block | None] = queue.SimpleQueue()
        self.block: Block | None = None
        self.count, self.is_after_a_gap = 0, False
        self.waiting = unread_bytes()  # Nothing says when these came.

    def hand_over(self) -> None:
        if self.block:
            self.blocks.put(self.block)
        self.block = None

    def take(self, text: bytes) -> None:
        was_waiting, self.waiting = self.waiting > 0, self.waiting - len(text) - 1
        if not (words := text.decode("utf-8-sig", "replace").split()):
            return
        if not (line := parsed(words)):
            self.is_after_a_gap = True
            self.hand_over()
            return
        if not self.block:
            self.block = Block(self.count, None, time.time_ns(), time.monotonic(), self.is_after_a_gap, was_waiting)
            with contextlib.suppress(meshtime.Error):
                self.block.came = self.device.capture()
        self.block.samples.append(line.value)
        if line.taken_ns is not None:
            self.block.timestamps.append(Timestamp(self.count, line.taken_ns, line.error_ns))
        self.count, self.is_after_a_gap = self.count + 1, False
        if len(self.block.samples) == SAMPLES_PER_RECORD:
            self.hand_over()

    def listen(self, stop: int) -> None:
        """Told to stop, it still takes the whole lines that a pipe holds."""
        try:
            rest, ready = b"", list[int]()
            while stop not in ready:
                left_s = max(self.block.began_s + self.patience_s - time.monotonic(), 0) if self.block else None
                ready = select.select([0, stop], [], [], left_s)[0]
                if 0 in ready:
                    if not (more := os.read(0, 1 << 20)):
                        self.take(rest)
                        break
                    *lines, rest = (rest + more).split(b"\n")
                    for text in lines:
                        self.take(text)
                if self.block and time.monotonic() >= self.block.began_s + self.patience_s:
                    self.hand_over()
        finally:
            self.hand_over()
            self.blocks.put(None)


def main() -> None:
    device, rate_hz = meshtime.Client(sys.argv[1]), int(sys.argv[3]) if sys.argv[3:] else RATE_HZ
    if not 0 < rate_hz < 2**15:
        sys.exit("the rate must be from 1 to 32767 Hz")
    dater = Dater(device, rate_hz, float(sys.argv[4]) if sys.argv[4:] else RATE_PPM)
    station = re.sub("[^A-Z0-9]", "", Path(sys.argv[2]).stem.upper())[-5:].encode() or b"MINE"
    listener = Listener(device, dater.patience_s)
    with open(sys.argv[2], "ab", buffering=0) as file:
        threading.Thread(target=listener.listen, args=(stop_signals(),), daemon=True).start()
        for number, (start_ns, quality, samples) in enumerate(dater.dated(listener.blocks), 1):
            file.write(record(number, station, start_ns, quality, rate_hz, samples))


if __name__ == "__main__":
    main()
