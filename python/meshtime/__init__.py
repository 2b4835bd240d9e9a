"""The time with a proven bound, and signed stamps, from a meshtime device on this host."""

from ._answer import (Answer, GroupInterval, Interval, Moment, Span, Status, format_utc, from_posix,
                      leap_table_expiry, to_posix)
from ._archive import Incomplete, events, timeline
from ._client import (Archived, BadInput, Client, Deadline, Error, Event, InDoubt, Refused, SampleClock, Stamp,
                      Unreachable, Wakeup)
from ._compare import Comparison, compare
from ._verify import NotVerified, verify

__all__ = [
    "Answer",
    "Archived",
    "BadInput",
    "Client",
    "Comparison",
    "Deadline",
    "Error",
    "Event",
    "GroupInterval",
    "InDoubt",
    "Incomplete",
    "Interval",
    "Moment",
    "NotVerified",
    "Refused",
    "SampleClock",
    "Span",
    "Stamp",
    "Status",
    "Unreachable",
    "Wakeup",
    "compare",
    "events",
    "format_utc",
    "from_posix",
    "leap_table_expiry",
    "timeline",
    "to_posix",
    "verify",
]
