"""The declarations of meshtime.h, for ctypes."""

import ctypes
import os
import sys
from ctypes import (POINTER, c_bool, c_char_p, c_double, c_int, c_int64, c_size_t, c_uint8, c_uint32, c_uint64,
                    c_void_p)
from pathlib import Path
from typing import Any

SONAME = "libmeshtime.so.0"
UTC_SIZE = 32


class Answer(ctypes.Structure):
    _fields_ = [("opaque", c_uint64 * 20)]


class Interval(ctypes.Structure):
    _fields_ = [("earliest_ns", c_int64), ("latest_ns", c_int64)]


class Name(ctypes.Structure):
    _fields_ = [("high", c_uint64), ("low", c_uint64)]

    def __int__(self) -> int:
        """Its digits are those that the command line shows, which for a group of 0.4 are only the first half."""
        return int(self.high << 64 | self.low if self.low else self.high)

    @staticmethod
    def of(name: int) -> "Name":
        return Name(*divmod(name, 2**64)) if name >> 64 else Name(name, 0)


class Moment(ctypes.Structure):
    _fields_ = [("counter_ns", c_int64), ("boot", c_uint64)]


class Wakeup(ctypes.Structure):
    _fields_ = [("target_ns", c_int64), ("late", Interval), ("missed", c_int64), ("answer", Answer)]


class Span(ctypes.Structure):
    _fields_ = [("earliest", Moment), ("latest", Moment)]


class Deadline(ctypes.Structure):
    _fields_ = [("at", Moment), ("raw_ns", c_int64), ("late", Interval), ("answer", Answer)]


class Ticker(ctypes.Structure):
    _fields_ = [("period_ns", c_int64), ("phase_ns", c_int64), ("next_ns", c_int64)]


class Event(ctypes.Structure):
    _fields_ = [("digest", c_uint8 * 32), ("at", POINTER(Moment)), ("retry_key", c_char_p)]


class Details(ctypes.Structure):
    _fields_ = [("label", c_char_p), ("data", c_char_p), ("data_size", c_size_t), ("urgent", c_bool)]


class Stamp(ctypes.Structure):
    _fields_ = [
        ("result", c_int),
        ("error", c_char_p),
        ("id", c_char_p),
        ("answer", Answer),
        ("copies", c_int),
        ("record", c_void_p),
        ("record_size", c_size_t),
        ("owner", c_void_p),
    ]


def _locate() -> str:
    """$MESHTIME_LIBRARY, or the library built or installed with this package, or the system's."""
    if named := os.environ.get("MESHTIME_LIBRARY"):
        return named
    package = Path(__file__).resolve().parent
    installed = package.parent.parent.parent
    multiarch = getattr(sys.implementation, "_multiarch", "")
    for folder in (package.parent.parent / "build/lib", installed / multiarch, installed):
        if (folder / SONAME).exists():
            return str(folder / SONAME)
    return SONAME


try:
    # A call through `waiting` lets other threads run, and may then wait milliseconds for its own turn. One
    # through `lib` does not, so what it reads is still fresh when it returns.
    waiting = ctypes.CDLL(_locate())
    lib = ctypes.PyDLL(_locate())
except OSError as _cause:
    raise ImportError(f"meshtime needs {SONAME}: install the daemon's package, or set MESHTIME_LIBRARY") from _cause

_ANSWER = POINTER(Answer)
_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "error": (c_char_p, []),
    "open": (c_void_p, [c_char_p]),
    "close": (None, [c_void_p]),
    "now": (Answer, [c_void_p]),
    "wait": (c_bool, [c_void_p, c_int64, c_bool, c_int64, _ANSWER]),
    "answers_at": (c_int, [c_void_p, POINTER(Moment), c_size_t, c_int64, _ANSWER]),
    "sleep_until_in": (c_int, [c_void_p, c_int64, POINTER(Name), c_int64, POINTER(Wakeup)]),
    "tick_in": (c_int, [c_void_p, POINTER(Ticker), POINTER(Name), c_int64, POINTER(Wakeup)]),
    "to_posix": (c_int64, [c_int64]),
    "from_posix": (c_int64, [c_int64]),
    "leap_table_expiry": (c_int64, []),
    "era": (c_uint32, [_ANSWER]),
    "era_name": (Name, [_ANSWER]),
    "group_name": (Name, [_ANSWER]),
    "utc_interval": (c_bool, [_ANSWER, POINTER(Interval)]),
    "status_of": (c_int, [_ANSWER]),
    "reason": (c_char_p, [_ANSWER]),
    "anchored": (c_bool, [_ANSWER]),
    "moment_of": (Moment, [_ANSWER]),
    "mine_interval": (c_int, [_ANSWER, POINTER(Interval)]),
    "group_interval": (c_bool, [_ANSWER, POINTER(Interval), POINTER(c_uint64)]),
    "true_interval": (c_bool, [_ANSWER, POINTER(Interval)]),
    "time": (c_int, [_ANSWER, POINTER(c_int64)]),
    "surely_before": (c_bool, [_ANSWER, _ANSWER]),
    "surely_before_time": (c_bool, [_ANSWER, c_int64]),
    "surely_after_time": (c_bool, [_ANSWER, c_int64]),
    "format_utc": (c_char_p, [c_int64, c_char_p]),
    "capture": (c_int, [c_void_p, POINTER(Moment)]),
    "receipts": (c_void_p, [POINTER(Stamp), POINTER(c_size_t)]),
    "data": (c_void_p, [POINTER(Stamp), POINTER(c_size_t)]),
    "is_urgent": (c_bool, [POINTER(Stamp)]),
    "may_be_retry": (c_bool, [POINTER(Stamp)]),
    "wait_delivered": (c_int, [c_void_p, c_char_p, c_int64]),
    "keep_trails": (c_int, [c_void_p, Moment]),
    "stamp_detailed": (c_int, [c_void_p, POINTER(Event), POINTER(Details), c_size_t, c_int64, POINTER(Stamp)]),
    "get": (c_int, [c_void_p, c_char_p, c_int64, POINTER(Stamp)]),
    "release": (None, [POINTER(Stamp), c_size_t]),
    "span_of": (c_int, [c_void_p, c_int, c_int64, c_int64, POINTER(Span)]),
    "answer_over": (c_int, [c_void_p, POINTER(Span), c_int64, _ANSWER]),
    "sample_clock_open": (c_void_p, [c_void_p, c_double, c_double]),
    "sample_clock_close": (None, [c_void_p]),
    "tie": (c_int, [c_void_p, c_int64, POINTER(Span), c_int64]),
    "sample_answer": (c_int, [c_void_p, c_int64, _ANSWER]),
    "sample_span": (c_int, [c_void_p, c_int64, POINTER(Span)]),
    "counter_at": (c_int, [c_void_p, c_int64, POINTER(Name), POINTER(Deadline)]),
}
for _name, (_result, _arguments) in _SIGNATURES.items():
    for _function in (getattr(lib, "meshtime_" + _name), getattr(waiting, "meshtime_" + _name)):
        _function.restype = _result
        _function.argtypes = _arguments


def int64(value: int) -> int:
    """Refuses a number that ctypes would silently wrap."""
    if not -(2**63) <= value < 2**63:
        raise OverflowError(f"{value} does not fit in 64 bits")
    return value


def text(value: bytes) -> bytes:
    """Refuses text that C would silently cut short."""
    if b"\0" in value:
        raise ValueError("text for meshtime cannot hold a zero byte")
    return value
