"""Folds the tries of one retry key into one event: "Tries" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from .entry import Entry, Stamp
from .receipts import Place
from .roster import Roster
from .wire import Bounds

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


class Try(NamedTuple):
    captured: int | None
    """The boot of the earlier start whose capture it signs."""
    stamp: Stamp


Group = dict[StampId, Try]
Scale = Callable[[Stamp], Bounds | None]
SCALES: tuple[Scale, Scale] = (lambda stamp: stamp.answer.interval, lambda stamp: stamp.answer.true_interval)


def _captured_in(entry: Entry, index: int) -> int | None:
    return next((int.from_bytes(row[:8], "big") for head, row in _rows_in(entry) if head == CAPTURE_ROW + index), None)


def nearest_stamp(entries: Mapping[Place, list[Entry]], roster: Roster, is_sound: Callable[[Entry, int], bool],
                  number: int, boot: int, near: int, scale: Scale, any_counter: bool = False) -> Stamp | None:
    """The start's sound stamp on that scale. One with a negative counter was captured before that start."""
    places = sorted((abs(each.seq - near), each) for each in entries
                    if each.boot == boot and roster.holders(each.device) & roster.holders(number))
    return next((stamp for _, place in places for entry in entries[place] for index, stamp in enumerate(entry.stamps)
                 if (stamp.counter >= 0 or any_counter) and scale(stamp) and is_sound(entry, index)), None)


def choose(tries: Group, nearest: Callable[[int, int, int, Scale], Stamp | None]) -> Tries:
    """`nearest` takes a device, a boot and a place, and gives that start's nearest sound stamp on a scale."""
    starts: dict[int, list[StampId]] = defaultdict(list)
    for each in sorted(tries):
        captured = tries[each].captured
        starts[each.boot if captured is None else captured].append(each)
    own = {boot: [each for each in its if each.boot == boot][:1] for boot, its in starts.items()}

    def best(boot: int) -> StampId:
        return min((*own[boot], *(each for each in starts[boot] if each.boot != boot)),
                   key=lambda each: (not tries[each].stamp.answer.rough, each.boot != boot, each))

    def instant(boot: int, scale: Scale) -> Stamp | None:
        return (next((tries[each].stamp for each in starts[boot] if scale(tries[each].stamp)), None)
                or nearest(starts[boot][0].device, boot, own[boot][0].seq if own[boot] else 0, scale))

    def is_dated(boot: int) -> bool:
        return any(instant(boot, scale) for scale in SCALES)

    def is_before(one: int, other: int) -> bool:
        a, b = instant(one, SCALES[0]), instant(other, SCALES[0])
        if a and b and a.era != b.era:
            return a.era < b.era
        if a and b and a.era_name == b.era_name and a.answer.time is not None and b.answer.time is not None:
            return a.answer.time < b.answer.time
        early, late = (each and each.answer.true_interval for each in (instant(one, SCALES[1]),
                                                                       instant(other, SCALES[1])))
        return bool(early and late and early.latest < late.earliest)

    first = min(starts, key=lambda boot: (any(is_before(each, boot) for each in starts), not is_dated(boot),
                                          best(boot)))
    rivals = sorted((its[-1], boot) for boot, its in starts.items() if boot != first and not is_before(first, boot))
    caution = "".join(f"its try {name!s} {'cannot be ordered against it' if is_dated(boot) else 'has no time'}, "
                      "and may have come first" for name, boot in rivals[-1:])
    return Tries(best(first), sorted(tries.keys() - {best(first)}), caution)


def fold(sound: Iterable[tuple[bytes, Entry, int, bytes]],
         chooser: Callable[[Group], Tries]) -> dict[StampId, Tries]:
    """Gives the event of each stamp that is not its event's only try.

    Takes each sound stamp's issuer, entry, index and key. An issuer is its first public key, as two may share a number.
    """
    named: dict[tuple[bytes, bytes, bytes, str], Group] = defaultdict(dict)
    for issuer, entry, index, key in sound:
        stamp, own = entry.stamps[index], StampId(*entry.issuer, entry.seq, index)
        named[issuer, key, stamp.digest, stamp.label][own] = Try(_captured_in(entry, index), stamp)
    groups: dict[StampId, Group] = {}
    for group in (each for each in named.values() if len(each) > 1):
        for joined in {id(groups[each]): groups[each] for each in group if each in groups}.values():
            group.update(joined)
        groups.update(dict.fromkeys(group, group))
    events: dict[StampId, Tries] = {}
    for stamp_id, group in groups.items():
        if stamp_id not in events:
            events.update(dict.fromkeys(group, chooser(group)))
    return events
