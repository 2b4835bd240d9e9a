"""Finds the entries of revoked devices that the authority covers: "Cover" in docs/formats-verdicts.md."""

from hashlib import sha256

from .entry import Entry, read_entry, read_envelope
from .receipts import Place
from .roster import Roster
from .store import Store
from .wire import Reader, require

LABEL = b"meshtime cover\n"


def proves_cover(proof: bytes, place: Place, digest: bytes, roster: Roster) -> bool:
    """Whether the proof leads from the entry with that place and hash to a cover. Refuses a malformed one."""
    reader = Reader(proof)
    require(reader.take(len(LABEL)) == LABEL, "this is not the proof of a cover")
    first, end = reader.v(2**40 - 2), reader.v(2**40 - 1)
    path = [reader.take(32) for _ in range(reader.v(40))]
    require(not reader.left(), "the proof of a cover has bytes left over")

    def root(index: int, size: int, steps: list[bytes]) -> bytes | None:
        """RFC 6962, section 2.1.1."""
        if size == 1 or not steps:
            return digest if size == 1 and not steps else None
        half = 1 << (size - 1).bit_length() - 1
        below = root(index, half, steps[:-1]) if index < half else root(index - half, size - half, steps[:-1])
        return below and sha256(b"\1" + (below + steps[-1] if index < half else steps[-1] + below)).digest()

    if not first <= place.seq < end or place.device >= len(roster.devices):
        return False
    wanted = place.boot, place.stream, first, end, root(place.seq - first, end - first, path)
    return any((each.boot, each.stream, each.first, each.end, each.root) == wanted
               for each in roster.devices[place.device].covers)


def place_of(entry: Entry) -> Place:
    return Place(*entry.issuer, entry.stream, entry.seq)


def proven_by_row(key: bytes, proof: bytes, roster: Roster) -> bytes | None:
    """The hash of the entry that an excerpt's row V shows to be covered, if it does."""
    reader = Reader(key[1:])
    place, digest = Place(reader.u(32), reader.u(64), reader.u(8), reader.u(64)), reader.take(32)
    return digest if not reader.left() and proves_cover(proof, place, digest, roster) else None


def covered_in(store: Store, roster: Roster) -> set[bytes]:
    """The hashes of the entries that link up to a cover's last, or that have a proof."""
    entries = (read_entry(read_envelope(record)[2]) for place, record in store.records
               if place.device < len(roster.devices) and roster.devices[place.device].covers)
    previous = {entry.hash: entry.prev for entry in entries}
    covered = {digest for key, proof in store.rows.items()
               if key[:1] == b"V" and (digest := proven_by_row(key, proof, roster))}
    for cover in (each for device in roster.devices for each in device.covers):
        link, count = cover.last, cover.end - cover.first
        while count and link in previous:
            covered.add(link)
            link, count = previous[link], count - 1
    return covered
