"""Looks into an archive's files, and damages or forges them, with none of the product's code."""

import contextlib
import ctypes
import hashlib
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from io import BytesIO
from pathlib import Path
from typing import NamedTuple


class Item(NamedTuple):
    key: bytes
    value: bytes
    blobs: tuple[bytes, ...] = ()

    @property
    def device(self) -> int:
        return int.from_bytes(self.key[1:5], "big")


def _number(stream: BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + 128 * _number(stream)


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + _varint(number // 128)


def _sized(data: bytes) -> bytes:
    return _varint(len(data)) + data


def _checksum(key: bytes, value: bytes) -> int:
    return int.from_bytes(hashlib.sha256(_sized(key) + value).digest()[:4], "big", signed=True)


def _decompress(small: bytes) -> bytes:
    room = ctypes.create_string_buffer(2**20)
    size = ctypes.CDLL("libzstd.so.1").ZSTD_decompress(room, ctypes.c_size_t(len(room)), small,
                                                       ctypes.c_size_t(len(small)))
    assert size > 0
    return ctypes.string_at(room, size)


def _unpack(pack: bytes) -> Iterator[Item]:
    stream, key, known = BytesIO(pack), b"", list[bytes]()
    while stream.tell() < len(pack):
        key = key[:_number(stream)] + stream.read(_number(stream))
        value, blobs = stream.read(_number(stream)), []
        for _ in range(_number(stream)):
            if not (back := _number(stream)):
                known.append(stream.read(_number(stream)))
            blobs.append(known[-max(back, 1)])
        yield Item(key, value, tuple(blobs))


def data_files(archive: Path) -> list[Path]:
    """Oldest first."""
    return sorted([*archive.glob("segments/0*.db"), *archive.glob("segments/0*.open")])


def marker_of(log: Path) -> bytes:
    return hashlib.sha256(log.name.encode()).digest()[:8]


def is_log(file: Path) -> bool:
    with file.open("rb") as opened:
        return opened.read(18) == b"meshtime open file"


def read_rows(file: Path) -> dict[bytes, bytes]:
    if is_log(file):
        return {each[4:12]: each[12:12 + int.from_bytes(each[:4], "big")]
                for each in file.read_bytes().split(marker_of(file))[1:] if each}
    with contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as table:
        return dict(table.execute("SELECT key, value FROM item ORDER BY key"))


def write_rows(file: Path, rows: dict[bytes, bytes]) -> None:
    file.unlink(missing_ok=True)
    with contextlib.closing(sqlite3.connect(file)) as table, table:
        table.execute("PRAGMA user_version=1")
        table.execute("CREATE TABLE item(key BLOB NOT NULL UNIQUE, value BLOB, sum INTEGER)")
        for key, value in rows.items():
            table.execute("INSERT INTO item VALUES(?, ?, ?)", (key, value, _checksum(key, value)))


def items_in_file(file: Path) -> Iterator[Item]:
    for key, value in read_rows(file).items():
        if key < b"\xfe":
            yield from _unpack(value[9:] if file.suffix == ".open" else _decompress(value))


def sound_items(file: Path) -> Iterator[Item]:
    """Those that are left in a file that may be damaged, or gone by now."""
    with contextlib.suppress(FileNotFoundError):
        data = file.read_bytes()
        if data.startswith(b"SQLite"):
            for key, value in _sound_rows(file):
                if key < b"\xfe":
                    yield from _unpack(value[9:] if file.suffix == ".open" else _decompress(value))
            return
        for each in data.split(marker := marker_of(file))[1:]:
            end = 12 + int.from_bytes(each[:4], "big")
            if each[end:end + 8] == hashlib.sha256(marker + each[:end]).digest()[:8]:
                yield from _unpack(each[21:end])


def _sound_rows(file: Path) -> Iterator[tuple[bytes, bytes]]:
    with contextlib.suppress(sqlite3.Error), \
            contextlib.closing(sqlite3.connect(f"file:{file}?immutable=1", uri=True)) as table:
        for number, in table.execute("SELECT rowid FROM item INDEXED BY sqlite_autoindex_item_1").fetchall():
            with contextlib.suppress(sqlite3.Error):
                key, value, kept = table.execute("SELECT key, value, sum FROM item WHERE rowid = ?",
                                                 [number]).fetchone()
                if kept == _checksum(key, value):
                    yield key, value


def items_in(archive: Path) -> list[Item]:
    return [item for file in data_files(archive) for item in items_in_file(file)]


def forge(archive: Path, edit: Callable[[list[Item]], Iterable[Item]]) -> None:
    """Changes its items, and leaves every file sound."""
    before, salt = items_in(archive), os.urandom(8)
    after = list(edit(list(before)))
    assert after != before, "nothing was changed"
    shutil.rmtree(archive / "segments")
    (archive / "segments").mkdir()
    log = archive / f"segments/{0:012}-{0:016}.open"
    data = bytearray(b"meshtime open file 1\n".ljust(4096, b"\0"))
    for count, item in enumerate(after):
        parcel = (salt + bytes([(count == 0) + 2 * (count < len(after) - 1)]) + b"\0" + _sized(item.key)
                  + _sized(item.value) + _varint(len(item.blobs))
                  + b"".join(b"\0" + _sized(blob) for blob in item.blobs))
        framed = marker_of(log) + len(parcel).to_bytes(4, "big") + count.to_bytes(8, "big") + parcel
        data += framed + hashlib.sha256(framed).digest()[:8]
    log.write_bytes(data + bytes(-len(data) % 4096) + marker_of(log))


def drop(archive: Path, chosen: Callable[[Item], bool]) -> None:
    forge(archive, lambda items: (each for each in items if not chosen(each)))


def spoil(archive: Path, device: int | str) -> None:
    """All that its segments have of one device rots."""
    for file in archive.glob("segments/0*.db"):
        with contextlib.closing(sqlite3.connect(file)) as rows, rows:
            rows.execute("UPDATE item SET sum = ~sum WHERE substr(key, 2, 4) = ? AND key < x'fe'",
                         (int(device).to_bytes(4, "big"),))


def cut_short(archive: Path) -> None:
    for file in data_files(archive):
        os.truncate(file, 1000)


@contextlib.contextmanager
def refusing(archive: Path) -> Iterator[None]:
    """Every commit fails meanwhile, as the open file is now a link, through which nothing is written."""
    log, aside = max(archive.glob("segments/0*.open")), archive / "segments/aside"
    log.rename(aside)
    log.symlink_to(aside.name)
    yield
    aside.replace(log)
