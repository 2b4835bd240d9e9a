"""The fields that every format is made of, and signatures."""

from collections.abc import Iterable
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

SECOND = 10**9
MAX_COUNTER = 2**58


class Refused(Exception):
    """The input is malformed or proves nothing. The message says why."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Refused(otherwise)


class Start(NamedTuple):
    """One start of one device."""

    device: int
    boot: int


class Bounds(NamedTuple):
    earliest: int
    latest: int

    def valid(self) -> bool:
        return -MAX_COUNTER <= self.earliest <= self.latest <= 2**62 and self.latest - self.earliest <= MAX_COUNTER

    def unless_reversed(self) -> "Bounds | None":
        return self if self.earliest <= self.latest else None

    def of_counter(self) -> bool:
        return -MAX_COUNTER <= self.earliest <= self.latest <= MAX_COUNTER


def counter(value: int) -> int:
    require(abs(value) <= MAX_COUNTER, "a counter value is out of range")
    return value


def varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def signed_by(keys: Iterable[bytes], message: bytes, signature: bytes) -> bytes | None:
    """The key, if any of these, that made the signature."""
    for key in keys:
        try:
            VerifyKey(key).verify(message, signature)
            return key
        except BadSignatureError:
            continue
    return None


class Reader:
    """Takes fields from the front of some bytes. The methods are named as the formats name the encodings."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.place = 0

    def left(self) -> int:
        return len(self.data) - self.place

    def since(self, start: int) -> bytes:
        return self.data[start:self.place]

    def take(self, size: int) -> bytes:
        require(size <= self.left(), "the bytes end too soon")
        self.place += size
        return self.since(self.place - size)

    def u(self, bits: int) -> int:
        return int.from_bytes(self.take(bits // 8), "big")

    def i64(self) -> int:
        return int.from_bytes(self.take(8), "big", signed=True)

    def v(self, most: int = 2**64 - 1) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self.u(8)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require(byte or not shift, "a number is not in its shortest form")
                require(value <= most, "a number is out of range")
                return value
        raise Refused("a number is too long")

    def z(self, most: int = 2**63) -> int:
        folded = self.v()
        value = (folded >> 1) ^ -(folded & 1)
        require(abs(value) <= most, "a number is out of range")
        return value

    def mask(self, size: int) -> list[int]:
        mask = self.v(2**size - 1)
        return [bit for bit in range(size) if mask >> bit & 1]

    def bounds(self, base: int = 0) -> Bounds:
        earliest = base + self.z()
        bounds = Bounds(earliest, earliest + self.v())
        require(bounds.valid(), "a pair of bounds is out of range")
        return bounds
