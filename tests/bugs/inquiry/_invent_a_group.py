"""DEVICE SEED ROUND: in a simulated mine, a device logs that round 16 times, in a group that it has made up."""

import sys
from pathlib import Path

from _shift_trails import forge_trails

from verifier.trails import ROUND
from verifier.wire import Reader, varint

TRAILS, GROUP, NAMES_A_GROUP, HAS_GROUP_BOUNDS = 16, 1 << 64 | 1, 64, 16


def zigzag(number: int) -> bytes:
    return varint(number << 1 ^ number >> 63)


def invented(note: bytes, chosen: int) -> bytes:
    """In place of the note that has the round. "Trails" in docs/formats-records.md has the form."""
    reader = Reader(note)
    head, era, count, flags = reader.take(9), reader.v(), reader.v(), reader.v()
    reader.take(16 * bool(flags & NAMES_A_GROUP))
    first, counter = reader.z(), reader.z()
    if not first <= chosen < first + count:
        return note
    opening = (varint(NAMES_A_GROUP | HAS_GROUP_BOUNDS) + GROUP.to_bytes(16, "big") + zigzag(chosen)
               + zigzag(counter + (chosen - first) * ROUND) + bytes([0, 2, 0]))
    return head + varint(era) + varint(TRAILS) + opening + bytes([HAS_GROUP_BOUNDS, 0, 0, 0, 0, 0]) * (TRAILS - 1)


if __name__ == "__main__":
    forge_trails(Path(sys.argv[1]), int(sys.argv[2]), lambda note: invented(note, int(sys.argv[3])))
