"""A copy of a mine in which the test holds every key, so that it can sign anything that it has altered."""

import struct
from collections.abc import Callable
from hashlib import sha256
from random import Random
from typing import Any

from nacl.signing import SigningKey

from verifier import Refused, Roster, read_roster
from verifier.entry import CHOICE, SIGN1_TAG, decode, encode, to_be_signed
from verifier.evidence import open_evidence
from verifier.first_parts import FirstOpener
from verifier.parts import GROUP_DATUM, Opener
from verifier.wire import Start

COUNTER, PARTS, STATUS, TIME, INTERVAL, ANCHORED, GROUP, GROUP_INTERVAL, TRUE_INTERVAL = 1, 2, 3, 5, 6, 7, 8, 9, 10
AUTHORITY = SigningKey(bytes(32))
_keys: dict[tuple[int, int], SigningKey] = {}


def key_of(device: int, generation: int = 0) -> SigningKey:
    if (device, generation) not in _keys:
        _keys[device, generation] = SigningKey(struct.pack(">QQ16x", device + 1, generation))
    return _keys[device, generation]


def varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


class Mint:
    """The roster, signed anew. `edits` replace bytes of its founding list, by offset."""

    def __init__(self, original: bytes, edits: dict[int, bytes] | None = None) -> None:
        places, start = (0, 122) if original[4] == 1 else (struct.unpack_from(">I", original, 131)[0], 135)
        if original[4] > 2:
            start += 1 + 8 * original[start]
        count, voters = struct.unpack_from(">IB", original, start)
        self.entries = start + 5 + 4 * voters
        body = bytearray(original[:self.entries + 64 * (count + places)])
        keys = {self.entries + 64 * device: bytes(key_of(device).verify_key) for device in range(count)}
        for offset, new in {9: bytes(AUTHORITY.verify_key), **keys, **(edits or {})}.items():
            body[offset:offset + len(new)] = new
        self.head = sha256(body).digest()
        self.file = bytes(body) + AUTHORITY.sign(b"MTRF" + self.head).signature
        self.version = 1

    def update(self, change: int, items: bytes, effective: int = 0) -> "Mint":
        self.version += 1
        body = b"MTRU\x01" + struct.pack(">I32sqBH", self.version, self.head, effective, change, len(items)) + items
        body += AUTHORITY.sign(body).signature
        self.head = sha256(body).digest()
        self.file += body
        return self


class Resigner(FirstOpener, Opener):
    """Goes through a part, replacing each signature and noting where each variable-length number is."""

    def __init__(self, data: bytes, roster: Roster, key: Callable[[int], SigningKey] = key_of) -> None:
        Opener.__init__(self, data, roster, roster.version)
        self.key = key
        self.numbers: list[tuple[int, int, int]] = []
        try:
            self.open_first() if data[0] < GROUP_DATUM else self.open()
        except Refused:
            pass  # What cannot be opened is still worth putting to both verifiers.

    def v(self, most: int = 2**64 - 1) -> int:
        start, value = self.place, super().v(most if most <= 64 else 2**64 - 1)
        self.numbers.append((start, self.place, value))
        return value

    def signature(self, device: int, message: bytes) -> None:
        self.take(64)
        self.data = self.data[:self.place - 64] + self.key(device).sign(message).signature + self.data[self.place:]


class Draft:
    """A record taken apart and moved into a mint, to be altered and signed again."""

    def __init__(self, record: bytes, roster: Roster) -> None:
        self.protected, self.unprotected, payload, _ = decode(record[1:])
        self.roster = roster
        self.entry: dict[str, Any] = decode(payload)
        self.entry["terms"] = [roster.authority, roster.version, *roster.terms]
        if self.entry["v"] > 1:
            self.entry["terms"] += [roster.heads[-1], *roster.calendar(roster.version)]
        self.entry["parts"] = [Resigner(part, roster).data for part in self.entry["parts"]]
        self.stamp: list[Any] = self.entry["stamps"][self.unprotected.get(CHOICE, [0])[0]]
        self.issuer = Start(*self.entry["log"][:2])
        if self.entry["v"] > 2:
            self.restate()  # Its group's name depends on the roster.

    def restate(self) -> None:
        """States whatever the second verifier derives from the evidence as it now is, if it derives anything."""
        try:
            parts = [self.entry["parts"][index] for index in self.stamp[PARTS]]
            evidence = open_evidence(parts, self.issuer, self.roster, self.roster.version)
            answer = evidence.answer(self.stamp[COUNTER], self.stamp[TIME])
            self.stamp[STATUS], *self.stamp[TIME:TRUE_INTERVAL + 1] = answer
            self.stamp[GROUP] = answer.group >> 64 or answer.group
        except Refused:
            pass

    def signed(self, key: SigningKey | None = None) -> bytes:
        payload = encode(self.entry)
        signature = (key or key_of(self.issuer.device)).sign(to_be_signed(self.protected, payload)).signature
        return SIGN1_TAG + encode([self.protected, self.unprotected, payload, signature])


def _shift(random: Random) -> int:
    return random.choice((-1, 1)) * random.getrandbits(random.choice((2, 10, 20, 26, 32, 35, 37, 40, 47, 58, 62)))


def _other_terms(random: Random) -> dict[int, bytes]:
    """Ratings, tick and tolerated faults, each changed one time in eight."""
    terms = {offset: struct.pack(">q", random.randint(1, most) >> random.choice((0, 4, 8)) or 1)
             for offset, most in ((49, 200_000), (57, 400_000), (65, 100_000), (73, 100_000), (81, 10**7))}
    return {offset: new for offset, new in {**terms, 121: b"\0"}.items() if random.random() < 1 / 8}


def mutant(record: bytes, roster: bytes, random: Random) -> tuple[bytes, bytes]:
    """A record and its roster with other terms, numbers in the evidence, counter or time, and an answer to match."""
    mint = Mint(roster, _other_terms(random))
    draft = Draft(record, read_roster(mint.file))
    parts, uses = draft.entry["parts"], draft.stamp[PARTS]
    for _ in range(random.choice((0, 1, 1, 2, 4)) if uses else 0):
        index = random.choice(uses)
        start, end, value = random.choice(Resigner(parts[index], draft.roster).numbers or [(0, 1, 0)])
        small = random.random() < 0.5  # As flags, and spans in whole seconds, must be to stay in range.
        value += random.randint(-130, 130) >> random.choice((0, 3, 6)) if small else _shift(random)
        new = varint(abs(value) % 2**64)
        parts[index] = Resigner(parts[index][:start] + new + parts[index][end:], draft.roster).data
    if uses and random.random() < 0.1:
        uses.remove(random.choice(uses))
    if random.random() < 0.5:
        step = _shift(random)
        draft.stamp[COUNTER] += step
        if draft.stamp[TIME] is not None:
            draft.stamp[TIME] += step
    if draft.stamp[TIME] is not None and random.random() < 0.2:
        draft.stamp[TIME] = random.choice((None, draft.stamp[TIME] + _shift(random) // 2))
    draft.restate()
    return draft.signed(), mint.file
