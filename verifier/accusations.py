"""Reads the accusations in journals. An excerpt holds them all, but not all the trails that date them."""

from collections import defaultdict
from collections.abc import Container, Iterable

from .entry import Entry
from .survey import Survey
from .wire import SECOND, Bounds, Reader, Start

ACCUSATION = 1
FLAGS, BAD_FEED = range(5, 9), 7
FLAG_DELAY = 60 * SECOND


def _overlap(one: Bounds, other: Bounds) -> bool:
    return one.earliest <= other.latest and other.earliest <= one.latest


class Accusations:
    """Keeps, for each accusation, the span that it surely covers."""

    def __init__(self, entries: Iterable[Entry], unheeded: Container[tuple[int, int]]) -> None:
        """`entries` are in the order of their logs."""
        self.accused: set[int] = set()
        self._spans: dict[int, list[tuple[int, Bounds]]] = defaultdict(list)
        self._of_counters: dict[int, list[list[int]]] = defaultdict(list)
        self._raised: dict[tuple[Start, int], Bounds] = {}
        self._standing: dict[tuple[Start, int], Bounds | None] = {}
        self._open: dict[tuple[Start, int], list[int]] = {}
        for entry in entries:
            for reader in (Reader(body) for kind, body in entry.notes if kind == ACCUSATION):
                accused, verdict, cleared, _ = reader.u(32), reader.u(8), reader.u(8), reader.take(16)
                when = Bounds(reader.i64(), reader.i64()) if reader.u(8) else None
                if (accused, entry.issuer.device) in unheeded:
                    continue
                self._take(entry.issuer, accused, bool(cleared), when)
                self._take_spell(entry.issuer, accused, None if cleared else verdict, when)

    def _take(self, accuser: Start, accused: int, cleared: bool, when: Bounds | None) -> None:
        self.accused.add(accused)
        if cleared:
            self._standing.pop((accuser, accused), None)
        else:
            self._standing.setdefault((accuser, accused), when)
        since = self._raised.pop((accuser, accused), None) if cleared else when
        if when and since:
            self._spans[accused].append((accuser.device, Bounds(since.latest - FLAG_DELAY, when.earliest)))
        if when and not cleared:
            self._raised[accuser, accused] = when

    def _take_spell(self, accuser: Start, accused: int, verdict: int | None, when: Bounds | None) -> None:
        """A spell has the verdict that began it, and ends with none."""
        if verdict is None:
            self._open.pop((accuser, accused), []).extend(when or ())
        elif verdict in FLAGS and (accuser, accused) not in self._open:
            edges = self._open[accuser, accused] = [*(when or ())]
            if verdict != BAD_FEED:
                self._of_counters[accused].append(edges)

    def accusers(self, device: int, stated: Bounds | None) -> set[int]:
        return {accuser for accuser, span in self._spans[device] if stated and _overlap(span, stated)}

    def uncleared(self, device: int, stated: Bounds | None) -> set[int]:
        """Those whose flag may have stood then, as no journal here clears it."""
        return {accuser.device for (accuser, accused), edges in self._standing.items()
                if accused == device and not (stated and edges and stated.latest < edges.earliest - FLAG_DELAY)}

    def convict(self, device: int, stated: Bounds | None, survey: Survey, tolerated_faults: int) -> bool:
        """Whether one of those that accused it then was sound, or it did so itself."""
        accusers = self.accusers(device, stated)
        return device in accusers or len(accusers) > tolerated_faults and (
            len(accusers) == 1 or not survey.links(device) or survey.has_pair(accusers))

    def doubt_counter(self, device: int, when: Bounds) -> bool:
        return any(_overlap(Bounds(min(edges), max(edges)), when) for edges in self._of_counters[device] if edges)
