"""MINE SEED FORGER OTHER LIE_NS: a simulated device adds a false link to its dense trails, and signs its journal again.

It needs Debian's Python, and the source on its path.
"""

import contextlib
import sqlite3
import sys
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from nacl.signing import SigningKey

from verifier.entry import decode, encode, read_entry, read_envelope, to_be_signed
from verifier.store import Store
from verifier.trails import DENSE, DENSE_ROUND, LINK_UNIT, Logged, Tag, logged_in
from verifier.wire import Bounds, varint

ODD = 0x9E3779B97F4A7C15


def mix(word: int) -> int:
    word %= 2**64
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
    return word ^ word >> 31


def key_of(seed: int, device: int) -> SigningKey:
    """As `Cast::key_of` draws it, since the simulator saves no device's key."""
    state = mix(mix(mix(mix(seed + ODD) + 1) + device * ODD))
    return SigningKey(bytes(mix(state + step * ODD) % 256 for step in range(1, 33)))


def dense_note(trails: list[Logged]) -> bytes:
    series: dict[object, list[int]] = {}

    def steady(name: object, value: int) -> bytes:
        past = series.setdefault(name, [])
        miss = value - (2 * past[-1] - past[-2] if len(past) > 1 else sum(past))
        past.append(value)
        return varint(miss << 1 ^ miss >> 63)

    note = b"\1" + trails[0].start.boot.to_bytes(8, "big") + varint(len(trails))
    named: list[Tag] = []
    for trail in trails:
        new = [tag for tag in trail.links if tag not in named]
        named += new
        note += steady("round", trail.time // DENSE_ROUND)
        note += steady("counter", (trail.counter - trail.time + trails[0].time) // 1000)
        note += varint(len(new)) + b"".join(varint(device) + boot.to_bytes(2, "big") for device, boot in new)
        for tag in named:
            link = trail.links.get(tag)
            note += (varint(1 + (link.latest - link.earliest) // LINK_UNIT)
                     + steady(tag, (link.earliest - trail.counter) // LINK_UNIT)) if link else b"\0"
    return note


def journal(store: Store) -> Iterator[bytes]:
    return (record for place, record in store.records if place.stream == 1)


def main(mine: Path, seed: int, forger: int, other: int, lie_ns: int) -> None:
    invented = {trail.time: {trail.tag: Bounds(trail.counter + lie_ns, trail.counter + lie_ns + 8000)}
                for record in journal(Store(mine / f"devices/{other}/store.db"))
                for trail in logged_in(read_entry(read_envelope(record)[2]), 0) if not trail.moment}
    disk = mine / f"devices/{forger}/store.db"
    store, signer, prev = Store(disk), key_of(seed, forger), bytes(32)
    with contextlib.closing(sqlite3.connect(disk)) as database, database:
        for record in journal(store):
            protected, _, payload, signature = read_envelope(record)
            signer.verify_key.verify(to_be_signed(protected, payload), signature)
            key, row = next(item for item in store.rows.items() if item[0][:1] == b"E" and signature in item[1])
            fields = decode(payload)
            for note in fields["notes"]:
                if note[0] == DENSE:
                    trails = logged_in(read_entry(payload)._replace(notes=[(DENSE, note[1])]), 0)
                    new = dense_note([each._replace(links=each.links | invented.get(each.time, {})) for each in trails])
                    row, note[1] = row.replace(varint(len(note[1])) + note[1], varint(len(new)) + new), new
            forged = encode(fields | {"prev": prev})
            row = row.replace(fields["prev"] + signature, prev + signer.sign(to_be_signed(protected, forged)).signature)
            checksum = int.from_bytes(sha256(varint(len(key)) + key + row).digest()[:4], "big", signed=True)
            database.execute("UPDATE item SET value = ?, sum = ? WHERE key = ?", (row, checksum, key))
            prev = sha256(b"\0" + forged).digest()
    assert Store(disk).rows != store.rows, "it had no dense trail to forge"


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
