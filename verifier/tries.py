"""Folds the tries of one retry key into one event: "In an inquiry" in docs/retries.md."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from .entry import Entry, Stamp
from .wire import Start

RETRY_KEYS = 2
KEY_BYTES = 16


class StampId(NamedTuple):
    device: int
    boot: int
    seq: int
    number: int

    def __str__(self) -> str:
        return f"{self.device}-{self.boot:016x}-{self.seq}-{self.number}"


class Tries(NamedTuple):
    first: StampId
    others: list[StampId]
    caution: str


def keys_in(entry: Entry) -> list[tuple[int, bytes]]:
    """Each with the index of its stamp."""
    return [(body[at], body[at + 1:at + 1 + KEY_BYTES]) for kind, body in entry.notes if kind == RETRY_KEYS
            for at in range(0, len(body) - KEY_BYTES, KEY_BYTES + 1) if body[at] < len(entry.stamps)]


def _choose(tries: dict[StampId, Stamp], date_of: Callable[[Start], int | None]) -> Tries:
    dates = {each: date_of(Start(each.device, each.boot)) for each in tries}

    def rank(each: StampId) -> tuple[bool, int, bool, StampId]:
        return dates[each] is None, dates[each] or 0, tries[each].earlier_capture, each

    first = min({each.boot: each for each in sorted(tries, reverse=True)}.values(), key=rank)
    others = sorted(tries.keys() - {first})
    unplaced = [each for each in others
                if each.boot != first.boot and not tries[each].earlier_capture and dates[each] is None]
    return Tries(first, others, f"its try {unplaced[-1]!s} has no time, and may have come first" if unplaced else "")


def fold(sound: Iterable[tuple[Entry, int, bytes]], date_of: Callable[[Start], int | None]) -> dict[StampId, Tries]:
    """Takes each sound stamp's entry, index and key. Gives the event of each that is not its event's only try."""
    named: dict[tuple[int, bytes, bytes, str], dict[StampId, Stamp]] = defaultdict(dict)
    for entry, index, key in sound:
        stamp = entry.stamps[index]
        named[entry.issuer.device, key, stamp.digest, stamp.label][StampId(*entry.issuer, entry.seq, index)] = stamp
    groups: dict[StampId, dict[StampId, Stamp]] = {}
    for group in (each for each in named.values() if len(each) > 1):
        for joined in {id(groups[each]): groups[each] for each in group if each in groups}.values():
            group.update(joined)
        groups.update(dict.fromkeys(group, group))
    events: dict[StampId, Tries] = {}
    for stamp_id, group in groups.items():
        if stamp_id not in events:
            events.update(dict.fromkeys(group, _choose(group, date_of)))
    return events
