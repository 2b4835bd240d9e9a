"""Reads the items in an archive's segments and open files: docs/formats-archive.md."""

import ctypes
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .wire import Reader, require

ARRIVALS = b"\xfe"
PARCEL_HEADER_BYTES = 9
MOST_PACK_BYTES = 2**24


class Item(NamedTuple):
    key: bytes
    value: bytes
    blobs: list[bytes]


def files_in(folder: Path) -> list[Path]:
    """Oldest first. One that another has replaced only repeats it."""
    return sorted([*folder.glob("[0-9a-f]*-*-*.db"), *folder.glob("[0-9a-f]*-*.open")])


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
