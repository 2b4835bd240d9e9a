"""The time with a proven bound, and signed stamps, from a meshtime device on this host."""

from ._answer import Answer, GroupInterval, Interval, Moment, Status, format_utc
from ._client import BadInput, Client, Error, Event, InDoubt, Refused, Stamp, Unreachable

__all__ = [
    "Answer",
    "BadInput",
    "Client",
    "Error",
    "Event",
    "GroupInterval",
    "InDoubt",
    "Interval",
    "Moment",
    "Refused",
    "Stamp",
    "Status",
    "Unreachable",
    "format_utc",
]
