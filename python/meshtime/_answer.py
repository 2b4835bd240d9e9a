"""What a device says about one instant."""

import ctypes
import enum
from typing import NamedTuple

from . import _native
from ._native import lib


class Status(enum.Enum):
    UNSYNCHRONIZED = 0
    HOLDOVER = 1
    SYNCHRONIZED = 2


class Interval(NamedTuple):
    """Nanoseconds: of TAI from 1970, unless it is said otherwise."""

    earliest_ns: int
    latest_ns: int

    @property
    def half_width_ns(self) -> int:
        return (self.latest_ns - self.earliest_ns + 1) // 2


class GroupInterval(NamedTuple):
    """Stays tight through a split. Compare it only with one of the same group, whose name has 128 bits."""

    group: int
    interval: Interval


class Moment(NamedTuple):
    """A reading of the device's oscillator, and the start of the daemon that it counts from."""

    counter_ns: int
    boot: int


class Span(NamedTuple):
    """An instant that is known only to lie between two moments of one start. To prove it, stamp both."""

    earliest: Moment
    latest: Moment


def format_utc(time_ns: int) -> str:
    """As in 2027-01-04T22:48:18.123456789Z."""
    text = ctypes.create_string_buffer(_native.UTC_SIZE)
    lib.meshtime_format_utc(_native.int64(time_ns), text)
    return text.value.decode()


def to_posix(time_ns: int) -> int:
    """POSIX nanoseconds, as datetime and ObsPy take. They are UTC only as far as the time is anchored."""
    return int(lib.meshtime_to_posix(_native.int64(time_ns)))


def from_posix(posix_ns: int) -> int:
    return int(lib.meshtime_from_posix(_native.int64(posix_ns)))


def leap_table_expiry() -> int:
    """The POSIX nanosecond after which the conversions could be missing a leap second."""
    return int(lib.meshtime_leap_table_expiry())


class Answer:
    """Whatever the device could not justify is None."""

    __slots__ = ("_raw",)

    def __init__(self, raw: _native.Answer) -> None:
        self._raw = raw

    @property
    def status(self) -> Status:
        return Status(lib.meshtime_status_of(self._raw))

    @property
    def reason(self) -> str:
        """Why the answer is not synchronized, or the empty string."""
        return str(lib.meshtime_reason(self._raw), "utf-8")

    @property
    def anchored(self) -> bool:
        """True time lies in `interval`."""
        return bool(lib.meshtime_anchored(self._raw))

    @property
    def era(self) -> int:
        """How often mine-wide time has been started afresh. It is for people: two eras can share it."""
        return int(lib.meshtime_era(self._raw))

    @property
    def era_name(self) -> int:
        """128 bits. Mesh times can be compared only under one name."""
        return int(lib.meshtime_era_name(self._raw))

    @property
    def moment(self) -> Moment:
        raw = lib.meshtime_moment_of(self._raw)
        return Moment(raw.counter_ns, raw.boot)

    @property
    def time_ns(self) -> int | None:
        """Mesh time, which never runs backward."""
        time = ctypes.c_int64()
        return time.value if lib.meshtime_time(self._raw, time) else None

    @property
    def interval(self) -> Interval | None:
        """Can be compared with any other device's of the same `era_name`."""
        raw = _native.Interval()
        return Interval(raw.earliest_ns, raw.latest_ns) if lib.meshtime_mine_interval(self._raw, raw) else None

    @property
    def group_interval(self) -> GroupInterval | None:
        raw = _native.Interval()
        if not lib.meshtime_group_interval(self._raw, raw, ctypes.c_uint64()):
            return None
        return GroupInterval(int(lib.meshtime_group_name(self._raw)), Interval(raw.earliest_ns, raw.latest_ns))

    @property
    def true_interval(self) -> Interval | None:
        """Bounds on true time, once an anchor has been heard of."""
        raw = _native.Interval()
        return Interval(raw.earliest_ns, raw.latest_ns) if lib.meshtime_true_interval(self._raw, raw) else None

    @property
    def utc_interval(self) -> Interval | None:
        """The same in POSIX nanoseconds. Only this is proven UTC."""
        raw = _native.Interval()
        return Interval(raw.earliest_ns, raw.latest_ns) if lib.meshtime_utc_interval(self._raw, raw) else None

    def surely_before(self, other: "Answer | int") -> bool:
        """True only if this instant is proven to be before another answer's, or before a mesh time."""
        if isinstance(other, Answer):
            return bool(lib.meshtime_surely_before(self._raw, other._raw))
        return bool(lib.meshtime_surely_before_time(self._raw, _native.int64(other)))

    def surely_after(self, other: "Answer | int") -> bool:
        if isinstance(other, Answer):
            return other.surely_before(self)
        return bool(lib.meshtime_surely_after_time(self._raw, _native.int64(other)))

    def __repr__(self) -> str:
        if self.time_ns is None or (interval := self.interval) is None:
            return f"<unsynchronized: {self.reason}>"
        shown = format_utc(sum(interval) // 2)  # In a slew, `time_ns` may be at one edge.
        if not self.anchored or not shown.endswith("Z"):
            shown = shown.removesuffix("Z") + " (not UTC)"
        return f"<{self.status.name.lower()} {shown} +- {interval.half_width_ns} ns>"
