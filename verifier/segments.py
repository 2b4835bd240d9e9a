"""Reads the items in an archive's segments and open files: docs/formats-archive.md."""

import ctypes
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from .wire import Reader, require

ARRIVALS = b"\xfe"
PARCEL_HEADER_BYTES = 9
MOST_PACK_BYTES = 2**24
LOG_HEADER = b"meshtime open file 1\n"
PAGE_BYTES = 4096
COMMIT_GOES_ON = 2


class Item(NamedTuple):
    key: bytes
    value: bytes
    blobs: list[bytes]


def files_in(folder: Path) -> list[Path]:
    """Oldest first. One that another has replaced only repeats it."""
    return sorted([*folder.glob("[0-9a-f]*-*-*.db"), *folder.glob("[0-9a-f]*-*.open")])


def read_log(file: Path) -> tuple[dict[bytes, bytes], bool] | None:
    """The parcels of an open file's whole commits, and whether it is undamaged. None if it is an SQLite file."""
    data, marker = file.read_bytes(), sha256(file.name.encode()).digest()[:8]
    if not data.startswith(LOG_HEADER):
        return None
    rows, commit, at = dict[bytes, bytes](), dict[bytes, bytes](), PAGE_BYTES
    while data.startswith(marker, at):
        end = at + 20 + int.from_bytes(data[at + 8:at + 12], "big")
        if end <= at + 20 + PARCEL_HEADER_BYTES or data[end:end + 8] != sha256(data[at:end]).digest()[:8]:
            break
        commit[data[at + 12:at + 20]] = parcel = data[at + 20:end]
        at = end + 8
        if not parcel[8] & COMMIT_GOES_ON:
            rows |= commit
            commit, at = {}, at + -at % PAGE_BYTES
    # Only its last commit may be torn.
    later = [page for page in range(at + PAGE_BYTES - at % PAGE_BYTES, len(data), PAGE_BYTES)
             if data.startswith(marker, page) and data[page + 28:page + 29] not in (b"\0", b"\2")]
    return rows, len(data) >= PAGE_BYTES and not later


def read_pack(pack: bytes) -> Iterator[Item]:
    reader, key, known = Reader(pack), b"", list[bytes]()
    while reader.left():
        key = key[:reader.v(len(key))] + reader.take(reader.v())
        item = Item(key, reader.take(reader.v()), [])
        for _ in range(reader.v(16)):
            if not (back := reader.v(len(known))):
                known.append(reader.take(reader.v()))
            item.blobs.append(known[-max(back, 1)])
        yield item


def _decompress(small: bytes, room: "ctypes.Array[ctypes.c_char]") -> bytes:
    """With the library that Debian's own package manager needs."""
    decompress = ctypes.CDLL("libzstd.so.1").ZSTD_decompress
    decompress.restype = ctypes.c_size_t
    size = decompress(room, ctypes.c_size_t(len(room)), small, ctypes.c_size_t(len(small)))
    require(size <= len(room), "a segment is damaged")
    return ctypes.string_at(room, size)


def items_in(file: Path, rows: dict[bytes, bytes]) -> Iterator[Item]:
    room = ctypes.create_string_buffer(MOST_PACK_BYTES)
    for key, value in sorted(rows.items()):
        if file.suffix == ".open":
            yield from read_pack(value[PARCEL_HEADER_BYTES:])
        elif not key.startswith(ARRIVALS):
            yield from read_pack(_decompress(value, room))
