"""Reads the logs in a store: a device's, an archive's or an excerpt. See "On a device's disk" in formats-records.md."""

import contextlib
import shutil
import sqlite3
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from .entry import read_entry, read_envelope, write_record
from .packed import unpack
from .receipts import Place, Receipt, read_receipt
from .segments import files_in, items_in, read_log
from .wire import Reader, Refused, require, varint

BLOCK_KEY_BYTES = 18
RECEIPT_ROW = 2
TABLE = "CREATE TABLE item(key BLOB NOT NULL UNIQUE, value BLOB, sum INTEGER)"


def stores_in(path: Path) -> list[Path]:
    """Empty for a file that is no store."""
    if not path.is_dir():
        with path.open("rb") as file:
            return [path] if file.read(15) == b"SQLite format 3" else []
    stores = sorted([*path.glob("store.db"), *path.glob("logs/*/store.db"), *path.glob("segments/")])
    require(stores, f"{path} is neither an archive nor a device's folder")
    return stores


def _checksum(key: bytes, value: bytes) -> int:
    return int.from_bytes(sha256(varint(len(key)) + key + value).digest()[:4], "big", signed=True)


def _read_rows(path: Path) -> tuple[dict[bytes, bytes], bool]:
    """With whether the file is undamaged. From a copy, since SQLite writes to a file to replay its log or journal."""
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copyfile(path, f"{folder}/store")
        for ending in ("-wal", "-journal"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(f"{path}{ending}", f"{copy}{ending}")
        try:
            with contextlib.closing(sqlite3.connect(copy)) as database:
                require(database.execute("PRAGMA user_version").fetchone() in ((1,), (3,)),
                        f"{path} was not closed cleanly: read it with `meshtime collect`, and check the archive")
                rows = database.execute("SELECT key, value, sum FROM item").fetchall()
                sound = (database.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
                         and (TABLE,) in database.execute("SELECT sql FROM sqlite_master"))
        except (sqlite3.Error, UnicodeError) as error:
            raise Refused(f"{path} cannot be read: {error}") from error
    require(all(type(part) is bytes for row in rows for part in row[:2]), f"the rows of {path} are damaged")
    return {row[0]: row[1] for row in rows}, sound and all(_checksum(*row[:2]) == row[2] for row in rows)


def _read_segments(folder: Path) -> tuple[dict[bytes, bytes], bool]:
    """As the rows that a device's store would have."""
    rows, sound = dict[bytes, bytes](), True
    for file in files_in(folder):
        packs, whole = (read_log(file) if file.suffix == ".open" else None) or _read_rows(file)
        sound &= whole
        for key, value, blobs in items_in(file, packs):
            rows[key if rows.get(key, value) == value else key + sha256(value).digest()] = value
            rows |= {b"B" + key[1:BLOCK_KEY_BYTES] + sha256(blob).digest()[:8]: blob for blob in blobs}
    return rows, sound


class Store:
    """`records` has each entry, as the record of its first stamp. Nothing is verified yet."""

    def __init__(self, path: Path) -> None:
        self.rows, self.is_sound = _read_segments(path) if path.is_dir() else _read_rows(path)
        self.blobs: set[bytes] = set()
        """The keys of those that its entries use."""
        self.records: list[tuple[Place, bytes]] = []
        self.receipts: list[tuple[Place, bytes]] = []
        for key in sorted(key for key in self.rows if key[:1] == b"E"):
            reader = Reader(key[1:])
            place = Place(reader.u(32), reader.u(64), reader.u(8), reader.u(40))
            if reader.u(8) == RECEIPT_ROW:
                self.receipts.append((place, self.rows[key]))
            else:
                block = b"B" + key[1:BLOCK_KEY_BYTES]
                self.records.append((place, unpack(self.rows[key], lambda tag: self._blob(block, tag))))

    def _blob(self, block: bytes, tag: bytes) -> bytes:
        self.blobs.add(block + tag)
        blob = self.rows.get(block + tag, b"")
        self.is_sound &= sha256(blob).digest().startswith(tag)
        return blob

    def stamps(self) -> Iterator[tuple[bytes, list[Receipt]]]:
        """The record of each stamp, with its receipts."""
        receipts = defaultdict(list)
        for place, receipt in self.receipts:
            receipts[place].append(read_receipt(receipt))
        for place, record in self.records:
            _, _, payload, signature = read_envelope(record)
            for index in range(len(read_entry(payload).stamps)):
                yield write_record(payload, signature, index), receipts[place]
