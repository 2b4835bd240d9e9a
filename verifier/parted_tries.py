"""An excerpt that holds one try of an event must hold them all: docs/formats-archive.md."""

from collections import defaultdict
from hashlib import sha256

from .entry import read_entry, read_envelope
from .excerpt import Excerpt
from .tries import StampId, keys_in


def parted_tries(excerpt: Excerpt) -> list[str]:
    """The stamps of which the root shows another try that is not there. It needs `check_complete` to have run."""
    held: set[str] = set()
    numbers: dict[tuple[bytes, bytes, str], list[int]] = defaultdict(list)
    widened = []
    for place, record in excerpt.store.records:
        entry = read_entry(read_envelope(record)[2])
        keyed = [(str(StampId(*entry.issuer, entry.seq, index)),
                  (key, entry.stamps[index].digest, entry.stamps[index].label))
                 for index, key in keys_in(entry)]
        held.update(name for name, _ in keyed)
        for _, event in keyed:
            numbers[event].append(place.device)
        # A root of 0.5 lists no tries. But an entry with no time has a leaf with one only through another try.
        if (keyed and not any(each.answer.rough for each in entry.stamps)
                and sha256(b"E" + record).digest() in excerpt.timed_leaves):
            widened.append((place.device, keyed))

    def is_alone(number: int, event: tuple[bytes, bytes, str]) -> bool:
        holders = excerpt.roster.holders
        return sum(bool(holders(each) & holders(number)) for each in numbers[event]) == 1

    return sorted({*(keyed[0][0] for number, keyed in widened if all(is_alone(number, event) for _, event in keyed)),
                   *(each for event in excerpt.manifest.tries if not event <= held for each in event & held)})
