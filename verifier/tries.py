"""Folds the tries of one retry key into one event: "Tries" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from .entry import Entry

RETRY_KEYS = 2
KEY_BYTES = 16
CAPTURE_ROW = 128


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


def _rows_in(entry: Entry) -> list[tuple[int, bytes]]:
    return [(body[at], body[at + 1:at + 1 + KEY_BYTES]) for kind, body in entry.notes if kind == RETRY_KEYS
            for at in range(0, len(body) - KEY_BYTES, KEY_BYTES + 1)]


def keys_in(entry: Entry) -> list[tuple[int, bytes]]:
    """Each with the index of its stamp."""
    return [(index, key) for index, key in _rows_in(entry) if index < len(entry.stamps)]


def _captured_in(entry: Entry, index: int) -> int | None:
    """The boot of the earlier start whose capture the stamp was given."""
    return next((int.from_bytes(row[:8], "big") for head, row in _rows_in(entry)
                 if head == CAPTURE_ROW + index and entry.stamps[index].earlier_capture), None)


def _choose(tries: dict[StampId, int | None], date_of: Callable[[int], int | None]) -> Tries:
    starts = {each: each.boot if captured is None else captured for each, captured in tries.items()}

    def rank(each: StampId) -> tuple[bool, int, bool, StampId]:
        date = date_of(starts[each])
        return date is None, date or 0, tries[each] is not None, each

    first = min(tries, key=rank)
    others = sorted(tries.keys() - {first})
    unplaced = [each for each in others if starts[each] != starts[first] and date_of(starts[each]) is None]
    return Tries(first, others, f"its try {unplaced[-1]!s} has no time, and may have come first" if unplaced else "")


def fold(sound: Iterable[tuple[bytes, Entry, int, bytes]],
         date_of: Callable[[int, int], int | None]) -> dict[StampId, Tries]:
    """Gives the event of each stamp that is not its event's only try.

    Takes each sound stamp's issuer, entry, index and key. An issuer is its first public key, as two may share a number.
    `date_of` takes any number that the issuer has had, and a boot.
    """
    named: dict[tuple[bytes, bytes, bytes, str], dict[StampId, int | None]] = defaultdict(dict)
    for issuer, entry, index, key in sound:
        stamp, own = entry.stamps[index], StampId(*entry.issuer, entry.seq, index)
        named[issuer, key, stamp.digest, stamp.label][own] = _captured_in(entry, index)
    groups: dict[StampId, dict[StampId, int | None]] = {}
    for group in (each for each in named.values() if len(each) > 1):
        for joined in {id(groups[each]): groups[each] for each in group if each in groups}.values():
            group.update(joined)
        groups.update(dict.fromkeys(group, group))
    events: dict[StampId, Tries] = {}
    for stamp_id, group in groups.items():
        if stamp_id not in events:
            events.update(dict.fromkeys(group, _choose(group, partial(date_of, stamp_id.device))))
    return events
