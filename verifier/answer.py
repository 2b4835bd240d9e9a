"""What a stamp says of the time."""

from typing import NamedTuple

from .wire import Bounds

UNSYNCHRONIZED, HOLDOVER, SYNCHRONIZED = range(3)
ANCHOR_TOLERANCE = 20_000_000
Scales = tuple[Bounds | None, Bounds | None, Bounds | None]
"""Mesh time, group time and true time."""


class Answer(NamedTuple):
    """In the order that a stamp gives them, less `reason`."""

    status: int
    time: int | None
    interval: Bounds | None
    anchored: bool
    group: int
    group_interval: Bounds | None
    true_interval: Bounds | None

    @property
    def date(self) -> Bounds | None:
        """None if it has only a group's time, which may be any distance from these."""
        return self.true_interval or self.interval

    @property
    def rough(self) -> Bounds | None:
        """Where it lies, for choosing and not for proving."""
        return self.interval or self.true_interval or self.group_interval
